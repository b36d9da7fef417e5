"""A random graph of facts, random changes to it, and the exact state that each fact must reach.

A fact's parameters are a program of space-separated steps, which ModelWorker.java runs:

  e:KEY       reads evidence, and fails if its value starts with "fail"
  f:KEY       reads a fact
  b:KEY,KEY   reads several facts at once
  w:COUNT     reads the evidence w0, w1, ... at once
  ?:KEY;A;B   runs step B if the evidence ends with "1", and otherwise step A
  p:KEY       reads the evidence that the value of KEY names (not in this graph)
  s:MILLIS    sleeps (not in this graph)
"""

import random
import zlib
from dataclasses import dataclass, field
from typing import Any

from sdk import create_definition, create_put, evidence_pb2

FUNCTIONS = ["fa", "fb", "parity"]
LATE_KEYS = [f"late/{index}" for index in range(5)]
_OPERATION_WEIGHTS = {"put": 10, "fail": 4, "switch": 4, "break": 6, "wide": 2, "remove": 2, "undo": 10, "late": 2}
_OPERATION_WEIGHTS |= {"redefine": 4, "change_function": 4, "invalidate": 2, "delete": 3, "version": 2, "bulk": 7}


@dataclass
class FactState:
    """A fact that read a FAILED and a blocked input at once may have either of two statuses."""

    statuses: set[str]
    value: str | None = None
    evidence_keys: set[str] = field(default_factory=set)


@dataclass
class GraphChange:
    """One atomic write, and the first definitions that follow it."""

    changes: dict[str, Any] = field(default_factory=dict)
    new_keys: list[str] = field(default_factory=list)


class _UnusableInputError(Exception):
    def __init__(self, statuses: set[str]) -> None:
        self.statuses = statuses


class FactGraph:
    def __init__(self, generator: random.Random, fact_count: int) -> None:
        self._random = generator
        self._fact_count = fact_count
        self._has_tags = generator.random() < 0.5
        self._broken_evidence_keys: list[str] = []
        self._write_count = 0
        self.evidence: dict[str, str] = {}
        self.definitions = {self._format_key(index): self._draw_definition(index) for index in range(fact_count)}
        self.deleted_keys: list[str] = []
        self.function_versions = dict.fromkeys(FUNCTIONS, 1)
        self.rollouts: dict[str, tuple[int, int]] = {}  # The new version, and the count of moved buckets.
        self.buckets: dict[str, int] = {}

    def create_definitions(self, keys: list[str]) -> list[Any]:
        return [create_definition(key, *self.definitions[key]) for key in keys]

    def compute_states(self) -> dict[str, FactState]:
        states = {key: FactState({"NOT_FOUND"}) for key in self.deleted_keys}
        for key in self.definitions:
            self._compute_state(key, states)
        return states

    def apply_random_change(self) -> GraphChange:
        self._write_count += 1
        change = GraphChange()
        count = self._random.choice([1, 1, 2, 4])
        for operation in self._random.choices(list(_OPERATION_WEIGHTS), list(_OPERATION_WEIGHTS.values()), k=count):
            if operation in ("redefine", "change_function", "invalidate", "delete"):
                self._change_fact(operation, change)
            elif operation == "version" and count == 1:
                self._change_function_version(change)
            elif operation == "late" and (key := self._random.choice(LATE_KEYS)) not in self.definitions:
                self.definitions[key] = self._draw_definition(20)
                change.new_keys.append(key)
            elif operation == "bulk":
                self._put_many_records(change)
            elif operation == "undo":
                self._undo_breaking_changes(change)
            else:
                self._change_evidence(operation, change)
        return change

    def _compute_state(self, key: str, states: dict[str, FactState]) -> FactState:
        if key not in self.definitions:
            return FactState({"STALE"})
        if key in states:
            return states[key]
        # A cycle finds this entry before the run has finished.
        state = states[key] = FactState({"FAILED"})
        function, program = self.definitions[key]
        try:
            output = "|".join(self._run_step(step, state, states) for step in program.split(" "))
        except _UnusableInputError as error:
            state.statuses = error.statuses
            return state
        new_version, moved_count = self.rollouts.get(function, (0, 0))
        version = new_version if self.buckets.get(key, 0) < moved_count else self.function_versions[function]
        checksum = zlib.crc32(f"{function}{version}{program}{output}".encode())
        state.statuses, state.value = {"VALID"}, str(checksum % 2 if function == "parity" else checksum)
        return state

    def _run_step(self, step: str, state: FactState, states: dict[str, FactState]) -> str:
        kind, operand = step[0], step[2:]
        if kind == "e":
            if not operand.startswith("cold"):  # They would make the sets large.
                state.evidence_keys.add(operand)
            if (value := self.evidence.get(operand, "-")).startswith("fail"):
                raise _UnusableInputError({"FAILED"})
            return value
        if kind == "w":
            return "".join(self.evidence.get(f"w{index}", "-") for index in range(int(operand)))
        if kind == "?":
            switch_key, *steps = operand.split(";")
            return self._run_step(steps[self._run_step(f"e:{switch_key}", state, states).endswith("1")], state, states)
        inputs = [self._compute_state(key, states) for key in operand.split(",")]
        state.evidence_keys.update(*(input_state.evidence_keys for input_state in inputs))
        if statuses := {status for input_state in inputs for status in input_state.statuses} - {"VALID"}:
            raise _UnusableInputError(statuses)
        return "".join(input_state.value or "" for input_state in inputs)

    def _change_evidence(self, operation: str, change: GraphChange) -> None:
        key, value = self._draw_key(self._random.choice(["hot", "warm"])), f"{self._write_count}0"
        if operation == "remove":
            self.evidence.pop(key, None)
            change.changes[key] = evidence_pb2.Change(delete_evidence=key)
            return
        if operation == "wide":
            key = self._draw_key("w")
        elif operation == "fail":
            value = f"fail{value}"
        elif operation in ("switch", "break"):
            key = self._draw_key("switch" if operation == "switch" else self._random.choice(["cycle", "undefined"]))
            value = "0" if self.evidence.get(key) == "1" else "1"
        if operation in ("fail", "break"):
            self._broken_evidence_keys.append(key)
        self._put_evidence(key, value, change)

    def _put_many_records(self, change: GraphChange) -> None:
        """Each cold key has few dependents, and the other keys have none."""
        cold_keys = [self._draw_key("cold") for _ in range(self._random.choice([20, 400]))]
        for key in cold_keys + [f"unused{index}" for index in range(self._random.choice([0, 3000, 3000]))]:
            self._put_evidence(key, f"{self._write_count}0", change)

    def _change_fact(self, operation: str, change: GraphChange) -> None:
        index = self._random.randrange(self._random.choice([60, self._fact_count // 10]))
        key = self._format_key(index)
        if key not in self.definitions or key in change.new_keys or key in change.changes:
            return
        if operation == "invalidate":
            change.changes[key] = evidence_pb2.Change(invalidate_fact=key)
        elif operation == "delete":
            del self.definitions[key]
            self.deleted_keys.append(key)
            change.changes[key] = evidence_pb2.Change(delete_fact=key)
        else:
            function, program = self.definitions[key]
            other_function = FUNCTIONS[FUNCTIONS.index(function) - 1]
            is_new_program = operation == "redefine"
            self.definitions[key] = self._draw_definition(index) if is_new_program else (other_function, program)
            change.changes[key] = evidence_pb2.Change(redefine_fact=self.create_definitions([key])[0])

    def _change_function_version(self, change: GraphChange) -> None:
        function = self._random.choice(FUNCTIONS)
        version = self.function_versions[function] = self._random.randint(1, 3)
        self.rollouts.pop(function, None)
        change.changes[function] = evidence_pb2.Change(set_function_version={"function": function, "version": version})

    def _undo_breaking_changes(self, change: GraphChange) -> None:
        while self._broken_evidence_keys:
            self._put_evidence(self._broken_evidence_keys.pop(), f"{self._write_count}0", change)
        for key in [key for key in self.deleted_keys if key not in change.changes]:
            self.deleted_keys.remove(key)
            self.definitions[key] = self._draw_definition(int(key.split("/")[1]))
            change.new_keys.append(key)

    def _put_evidence(self, key: str, value: str, change: GraphChange) -> None:
        self.evidence[key] = value
        change.changes[key] = create_put(key, value)

    def _format_key(self, index: int) -> str:
        return f"{{tag{index % 7}}}f/{index}" if self._has_tags and index % 3 == 0 else f"f/{index}"

    def _draw_key(self, prefix: str) -> str:
        counts = {"hot": 4, "warm": 60, "cold": self._fact_count // 4, "w": 400, "switch": 10}
        return f"{prefix}{self._random.randrange(counts.get(prefix, 3))}"

    def _draw_input_key(self, index: int) -> str:
        limit = min(index, self._random.choice([60, self._fact_count // 10, index]))
        return self._format_key(self._random.randrange(limit) if self._random.random() < 0.93 else index - 1)

    def _draw_definition(self, index: int) -> tuple[str, str]:
        steps = [self._draw_step(index) for _ in range(self._random.randint(1, 3))]
        return self._random.choice(["fa", *FUNCTIONS]), " ".join(steps)

    def _draw_step(self, index: int) -> str:
        evidence_step = "e:" + self._draw_key(self._random.choice(["hot", "warm", "cold", "cold"]))
        sample = self._random.random()
        if index < 30 or sample < 0.45:
            return evidence_step if self._random.random() > 0.004 else f"w:{self._random.choice([70, 400])}"
        if sample < 0.85:
            return f"f:{self._draw_input_key(index)}"
        if sample < 0.88:
            keys = {self._draw_input_key(index) for _ in range(self._random.choice([2, 2, 3, 3, 4, 30]))}
            return "b:" + ",".join(sorted(keys))
        if sample < 0.882:
            later_key = self._format_key(min(self._fact_count - 1, index + self._random.randrange(3)))
            return f"?:{self._draw_key('cycle')};{evidence_step};f:{later_key}"
        if sample < 0.885:
            return f"?:{self._draw_key('undefined')};{evidence_step};f:{self._random.choice(LATE_KEYS)}"
        return f"?:{self._draw_key('switch')};f:{self._draw_input_key(index)};{evidence_step}"
