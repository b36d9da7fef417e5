"""The interface through which a function reads its inputs."""

import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import groupby

from factd._fork import ProcessOwner
from factd._limits import BATCH_COUNT, check_key, check_key_collection
from factd.v1.common_pb2 import KEY_KIND_EVIDENCE, KEY_KIND_FACT, Definition, InputKey, KeyKind
from factd.v1.facts_pb2 import FencingToken
from factd.v1.work_pb2 import Input, Lease

_MAX_DEFINITION_BYTES = 1 << 20


class LeaseEnded(BaseException):
    """A read met a fact that is not VALID, or the lease has ended. The function runs again later.

    It is no Exception, so `except Exception` lets it pass. A run that catches it cannot commit.
    """


class FactContext:
    """One run of a function. Every read becomes a dependency of the fact. Use it on the function's own thread."""

    def __init__(
        self,
        lease: Lease,
        term: int,
        fetch_inputs: Callable[[list[InputKey], list[int], list[Definition]], Sequence[Input]],
    ) -> None:
        self._lease = lease
        self._term = term
        self._fetch_inputs = fetch_inputs
        self._inputs: list[Input] = []
        self._indexes: dict[tuple[KeyKind, str], int] = {}
        self._read_indexes: set[int] = set()
        # For each input, the count of those that were read before its batch.
        self._read_order: dict[int, int] = {}
        self._thread_id = threading.get_ident()
        self._owner = ProcessOwner("the context")
        # Iterating a repeated field ends with an exception, which costs more than a slice.
        self._add_inputs(lease.inputs[:])

    @property
    def key(self) -> str:
        return self._lease.key

    @property
    def parameters(self) -> bytes:
        return self._lease.parameters

    @property
    def token(self) -> FencingToken:
        return FencingToken(term=self._term, counter=self._lease.counter)

    def read_evidence(self, key: str) -> bytes | None:
        """Return None for an absent record, which is a dependency too."""
        item = self._read_input(KEY_KIND_EVIDENCE, key)
        return item.value if item.version else None

    def read_evidence_records(self, keys: Iterable[str]) -> list[bytes | None]:
        """Read several records in one round trip."""
        return [item.value if item.version else None for item in self._read_inputs(KEY_KIND_EVIDENCE, keys)]

    def read_fact(self, key: str) -> bytes:
        return self._read_input(KEY_KIND_FACT, key).value

    def read_facts(self, keys: Iterable[str]) -> list[bytes]:
        """Read several facts in one round trip."""
        return [item.value for item in self._read_inputs(KEY_KIND_FACT, keys)]

    def read_or_define_fact(self, key: str, function: str, parameters: bytes = b"") -> bytes:
        """Read a fact. If it is undefined, it gets this definition, which needs define on read for its key."""
        return self.read_or_define_facts([Definition(key=key, function=function, parameters=parameters)])[0]

    def read_or_define_facts(self, definitions: Iterable[Definition]) -> list[bytes]:
        """Read several facts in one round trip, and define those that are undefined."""
        definitions = list(definitions)
        if any(definition.ByteSize() > _MAX_DEFINITION_BYTES for definition in definitions):
            raise ValueError(f"a definition has more than {_MAX_DEFINITION_BYTES} bytes")
        keys = [definition.key for definition in definitions]
        definitions_by_key = {definition.key: definition for definition in reversed(definitions)}
        return [item.value for item in self._read_inputs(KEY_KIND_FACT, keys, definitions_by_key)]

    def list_unread_indexes(self) -> list[int]:
        """Return the indexes of the lease's inputs on which the fact does not depend so far."""
        if len(self._read_indexes) == len(self._inputs):
            return []
        return [index for index in range(len(self._inputs)) if index not in self._read_indexes]

    def list_read_order(self) -> list[int]:
        """Return the indexes of the inputs in the order of their first reads, or nothing if they ascend."""
        order = list(self._read_order)
        return [] if order == sorted(order) else order

    def repeat_reads(self, earlier: "FactContext") -> bool:
        """Return whether the inputs that another run has read are unchanged. It stops at the first difference."""
        read_order = earlier._read_order.copy()
        for _, indexes in groupby(read_order, read_order.get):
            batch = [earlier._inputs[index] for index in indexes]
            if self._read_inputs(batch[0].kind, [item.key for item in batch]) != batch:
                return False
        return True

    def _read_input(self, kind: KeyKind, key: str) -> Input:
        """Most leases have the input already, and then this costs a fraction of _read_inputs."""
        index = self._indexes.get((kind, key))
        if index is None:
            return self._read_inputs(kind, [key])[0]
        self._check_thread()
        self._read_indexes.add(index)
        self._read_order.setdefault(index, len(self._read_order))
        return self._inputs[index]

    def _check_thread(self) -> None:
        # The thread of a forked child has the id of the thread that forked.
        if threading.get_ident() != self._thread_id or not self._owner.is_current():
            raise RuntimeError("only the function's own thread may read inputs")

    def _read_inputs(
        self, kind: KeyKind, keys: Iterable[str], definitions_by_key: Mapping[str, Definition] | None = None
    ) -> list[Input]:
        self._check_thread()
        check_key_collection(keys)
        requested = [(kind, key) for key in keys]
        while True:
            self._read_indexes.update(self._indexes[item] for item in requested if item in self._indexes)
            missing_keys = [item[1] for item in dict.fromkeys(requested) if item not in self._indexes][:BATCH_COUNT]
            if not missing_keys:
                batch_start = len(self._read_order)
                for item in requested:
                    self._read_order.setdefault(self._indexes[item], batch_start)
                return [self._inputs[self._indexes[item]] for item in requested]
            for key in missing_keys:
                check_key(key)
            definitions = []
            if definitions_by_key:
                definitions = _select_first_definitions(definitions_by_key[key] for key in missing_keys)
                del missing_keys[len(definitions) :]
            input_keys = [InputKey(kind=kind, key=key) for key in missing_keys]
            self._add_inputs(self._fetch_inputs(input_keys, self.list_unread_indexes(), definitions))

    def _add_inputs(self, inputs: Iterable[Input]) -> None:
        for item in inputs:
            self._indexes.setdefault((item.kind, item.key), len(self._inputs))
            self._inputs.append(item)


def _select_first_definitions(definitions: Iterable[Definition]) -> list[Definition]:
    """Return as many as one read may carry."""
    selected = []
    byte_count = 0
    for definition in definitions:
        selected.append(definition)
        byte_count += definition.ByteSize()
        if byte_count >= _MAX_DEFINITION_BYTES:
            break
    return selected
