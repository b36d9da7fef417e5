"""Concurrent writers whose every result is predictable, while nodes fail."""

import random
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

from checks import check, repeat_concurrently, wait_until
from local_cluster import LocalCluster
from node_faults import inject_random_fault
from notice_cache import NoticeCache
from raw_client import RawClient
from sdk import create_definition, create_put, evidence_pb2, get_status_name

_STAGE_PART_BYTES = 500_000
_MAX_CHANGE_COUNT = 16_384


class RetryingWriter:
    """Owns its keys. A retry of any earlier write must get the first response, and change nothing."""

    def __init__(self, client: RawClient, generator: random.Random, name: str, counts: Counter[str]) -> None:
        self._client = client
        self._random = generator
        self._counts = counts
        self._client_id = generator.randrange(1, 1 << 63)
        self._sequence = 0
        self._revision = client.read_records([]).revision
        self._history: list[tuple[Any, Any]] = []
        self._records = {f"{name}/{index}": (0, "") for index in range(300)}

    def create_definitions(self) -> list[Any]:
        return [create_definition(f"copy/{key}", "join", f"e:{key}") for key in list(self._records)[:20]]

    def run_step(self) -> None:
        keys = self._random.sample(list(self._records), self._random.choice([1, 3, 30, 300]))
        requests = [self._create_request(key) for key in keys]
        # Retries of old writes share a message with new writes, and split the earlier batches differently.
        start_index = self._random.randrange(len(self._history) + 1)
        retries = self._history[start_index : start_index + self._random.choice([0, 1, 20, 200])][:: len(keys) % 2 + 1]
        responses = self._client.stream_writes([request for request, _ in retries] + requests)
        for (request, first_response), response in zip(retries, responses, strict=False):
            is_same = _describe_result(response) == _describe_result(first_response)
            is_expired = response.outcome == evidence_pb2.WRITE_OUTCOME_HISTORY_EXPIRED
            check(is_same or is_expired, f"the retry of {request} got {response}, and not {first_response}")
            self._counts["expired retries" if is_expired else "retries"] += 1
        for key, request, response in zip(keys, requests, responses[len(retries) :], strict=True):
            self._apply_response(key, request, response)
        self._counts["writes"] += len(requests)
        self.check_records()

    def check_records(self) -> None:
        response = self._client.read_records(list(self._records))
        self._revision = response.revision
        for record in response.records:
            expected = self._records[record.key]
            check((record.version, record.value.decode()) == expected, f"read {record}, expected {expected}")
        keys = list(self._records)[:20]
        for key, result in zip(keys, self._client.look_up_facts([f"copy/{key}" for key in keys]), strict=True):
            is_current = result.value.decode() == (self._records[key][1] or "-")
            check(is_current or get_status_name(result) != "VALID", f"copy/{key} is wrongly VALID: {result}")

    def _create_request(self, key: str) -> Any:
        self._sequence += self._random.choice([1] * 30 + [2])
        version, value = self._records[key]
        kind = self._random.choice(["put"] * 6 + ["repeat", "delete", "true_condition", "false_condition"])
        if kind != "repeat" or not value:
            value = f"{self._sequence:08}" * self._random.choice([1] * 50 + [2, 5, 1100])
        request = evidence_pb2.WriteRequest(
            changes=[evidence_pb2.Change(delete_evidence=key) if kind == "delete" else create_put(key, value)],
            id={"client_id": self._client_id, "sequence": self._sequence, "base_revision": self._revision},
        )
        if kind.endswith("condition"):
            request.conditions.add(key=key, version=version if kind == "true_condition" else 1)
        elif kind == "put":
            # Writes of other clients overwrite this key, so that the results within a batch differ.
            request.changes.extend([create_put("shared", value[:8])] if self._random.random() < 0.05 else [])
        if self._random.random() < 0.9:
            request.max_hold_ms = self._random.choice([0, 20])
        return request

    def _apply_response(self, key: str, request: Any, response: Any) -> None:
        self._history.append((request, response))
        must_fail = any(condition.version == 1 for condition in request.conditions)
        outcome = evidence_pb2.WRITE_OUTCOME_CONDITION_FAILED if must_fail else evidence_pb2.WRITE_OUTCOME_APPLIED
        check(response.outcome == outcome, f"{request} got {response}")
        value = request.changes[0].put.value.decode()
        if must_fail or (value == self._records[key][1] and not request.conditions):
            return
        check(response.revision > request.id.base_revision, f"{request} got the old revision of {response}")
        version = response.revision + response.is_revision_reserved
        self._records[key] = (version, value) if value else (0, "")


class AtomicGroup:
    """Each write gives all keys one value, so no read or VALID fact may have two values."""

    def __init__(self, client: RawClient, generator: random.Random, key_count: int, counts: Counter[str]) -> None:
        self._client = client
        self._random = generator
        self._counts = counts
        self._client_id = generator.randrange(1, 1 << 63)
        self._keys = [f"group{key_count}/{index}" for index in range(key_count)]
        self._fact_keys = [f"group{key_count}/fact{index}" for index in range(12)]
        self._acknowledged_generation = 0

    def create_definitions(self) -> list[Any]:
        programs = [" ".join(f"e:{key}" for key in self._sample_keys(4)) for _ in self._fact_keys[:8]]
        programs += [f"f:{self._fact_keys[index]} f:{self._fact_keys[index + 4]}" for index in range(4)]
        return [create_definition(key, "join", program) for key, program in zip(self._fact_keys, programs, strict=True)]

    def write_generation(self) -> None:
        generation = self._acknowledged_generation + 1
        # Most values keep their length, and so may be overwritten in place.
        changes = [create_put(key, f"{generation:06}," * (1 + generation // 3 % 4)) for key in self._keys]
        request = evidence_pb2.WriteRequest(changes=changes)
        if len(changes) > _MAX_CHANGE_COUNT:
            request = self._stage_changes(changes, generation)
        self._send_write(request, generation * 1000 + 999)
        self._acknowledged_generation = generation
        self._counts["atomic writes"] += 1
        time.sleep(self._random.random() * (0.05 + len(changes) / 10_000))

    def check_reads(self) -> None:
        min_generation = self._acknowledged_generation
        records = self._client.read_records(self._sample_keys(100)).records
        self._check_values([record.value.decode() or "-" for record in records], min_generation)
        is_consistent = self._random.random() < 0.3
        results = self._client.look_up_facts(self._fact_keys, is_consistent=is_consistent)
        values = [result.value.decode() for result in results if get_status_name(result) == "VALID"]
        for value in ["|".join(values)] if is_consistent and values else values:
            self._check_values(value.split("|"), min_generation)
        self._counts["reads of a group"] += 1
        self._counts["VALID facts of a group"] += len(values)
        time.sleep(0.01)

    def _check_values(self, values: list[str], min_generation: int) -> None:
        generations = {int(part) for value in values for part in value.replace("-", "0").split(",") if part}
        check(len(generations) == 1, f"part of a write to {len(self._keys)} keys is visible: {generations}")
        check(min(generations) >= min_generation, f"read {generations} after the write of {min_generation}")

    def _stage_changes(self, changes: list[Any], generation: int) -> Any:
        encoded_changes = evidence_pb2.StagedChanges(changes=changes).SerializeToString()
        offsets = range(0, len(encoded_changes), _STAGE_PART_BYTES)
        for index, offset in enumerate(offsets):
            part = encoded_changes[offset : offset + _STAGE_PART_BYTES]
            put = {"key": f"factd/stage/{generation}/{index}", "value": part, "ttl_ms": 600_000}
            self._send_write(evidence_pb2.WriteRequest(changes=[{"put": put}]), generation * 1000 + index)
        return evidence_pb2.WriteRequest(stage={"id": generation, "part_count": len(offsets)})

    def _send_write(self, request: Any, sequence: int) -> None:
        revision = self._client.read_records([]).revision
        request.id.CopyFrom(evidence_pb2.WriteId(client_id=self._client_id, sequence=sequence, base_revision=revision))
        response = self._client.stream_writes([request])[0]
        check(response.outcome == evidence_pb2.WRITE_OUTCOME_APPLIED, f"a write to a group got {response}")

    def _sample_keys(self, count: int) -> list[str]:
        return [self._keys[0], *self._random.choices(self._keys, k=count - 2), self._keys[-1]]


class PointerWriter:
    """Makes facts read a key that no fact has read, and writes that key during their runs."""

    def __init__(
        self, client: Any, cache: NoticeCache, generator: random.Random, name: str, counts: Counter[str]
    ) -> None:
        self._client = client
        self._cache = cache
        self._random = generator
        self._name = name
        self._counts = counts
        self._step_count = 0
        self._fact_keys = [f"{name}/fact{index}" for index in range(8)]

    def create_definitions(self) -> list[Any]:
        programs = [f"p:{self._name} s:{millis}" for millis in (0, 0, 3, 20)]
        programs += [f"f:{key}" for key in self._fact_keys[:4]]
        return [create_definition(key, "join", program) for key, program in zip(self._fact_keys, programs, strict=True)]

    def run_step(self) -> None:
        self._step_count += 1
        target_key, value = f"{self._name}/target{self._step_count}", str(self._step_count)
        pointer_revision = self._client.write([create_put(self._name, target_key)], max_hold_ms=0).revision
        time.sleep(self._random.random() * self._random.choice([0, 0.005, 0.04]))
        revision = self._client.write([create_put(target_key, value)], max_hold_ms=0).revision
        if self._random.random() < 0.5:
            # After the first wait, each fact's last commit has read target_key.
            for awaited_revision in (pointer_revision, revision):
                progress = self._client.wait_for_repairs(awaited_revision, 150)
                check(progress.is_done, f"the wait for revision {awaited_revision} did not end: {progress}")
            values = [result.value.decode() for result in self._client.lookup_all(self._fact_keys)]
            check(set(values) == {f"{value}|"}, f"after the wait for {target_key}={value}, the facts are {values}")
        has_notices = wait_until(lambda: set(map(self._cache.get_value, self._fact_keys)) == {f"{value}|"}, 150, 0.01)
        check(has_notices, f"150 s after {target_key}={value} at revision {revision}, a dependent has no notice")
        self._counts["first reads of a key"] += 1


def run_write_load(cluster: LocalCluster, generator: random.Random, duration_s: float) -> str:
    def create_generator() -> random.Random:
        return random.Random(generator.random())

    def inject_fault() -> None:
        time.sleep(generator.uniform(3, 9))
        inject_random_fault(cluster, generator, len(client.get_topology().shards))

    cluster.start_all_nodes(is_founding=True)
    cluster.start_java("ModelWorker", cluster.endpoints)
    client, raw_client, counts = cluster.create_client(), RawClient(cluster), Counter[str]()
    cache = NoticeCache(client)
    writers = [RetryingWriter(raw_client, create_generator(), f"writer{index}", counts) for index in range(3)]
    groups = [AtomicGroup(raw_client, create_generator(), key_count, counts) for key_count in (3, 5000, 40_000)]
    pointers = [PointerWriter(client, cache, create_generator(), f"pointer{index}", counts) for index in range(3)]
    loads: list[RetryingWriter | AtomicGroup | PointerWriter] = [*writers, *groups, *pointers]
    definitions = [definition for load in loads for definition in load.create_definitions()]
    client.define_all(definitions)
    # No wait covers a fact before its first run.
    client.lookup_all([definition.key for definition in definitions], wait_s=90)
    steps: list[Callable[[], object]] = [inject_fault]
    steps += [writer.run_step for writer in writers] + [pointer.run_step for pointer in pointers]
    steps += [step for group in groups for step in (group.write_generation, group.check_reads)]
    repeat_concurrently(steps, duration_s)
    cluster.kill_nodes(cluster.node_ids)
    cluster.start_all_nodes()
    for _ in range(10):
        for step in [writer.run_step for writer in writers] + [group.check_reads for group in groups]:
            step()
    return str(dict(counts))


def _describe_result(response: Any) -> tuple[object, ...]:
    return response.outcome, response.revision, response.version, response.is_overwritten, response.failed_index
