"""Write ids, with which the cluster applies a retried write once, and never over a later one."""

import secrets
from bisect import bisect_left
from collections.abc import Callable, Iterable
from copy import copy
from typing import TypeVar

from google.protobuf.message import Message

from factd._calls import Call, OutdatedRequestError, discover_nodes
from factd._cluster import Cluster
from factd._locks import Key, KeyLocks, LockSet, Mode
from factd._signals import check_is_not_held, run_outside_main_thread
from factd._watchdog import TICK_S, Watchdog
from factd.errors import FactdError, PermanentError, RetryableError, create_unavailable, create_unknown_outcome
from factd.v1.common_pb2 import ErrorCode
from factd.v1.evidence_pb2 import Change, Condition, WriteId, WriteOutcome, WriteRequest, WriteResponse

_UNMATCHABLE_VERSION = 1
# Past this count, the oldest key is dropped.
_MAX_ABANDONED_KEY_COUNT = 100_000

_Result = TypeVar("_Result")


def find_rejection(response: WriteResponse) -> FactdError | None:
    """Return the error for an outcome other than APPLIED and CONDITION_FAILED."""
    if response.outcome in (WriteOutcome.WRITE_OUTCOME_APPLIED, WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED):
        return None
    message = f"change {response.failed_index} was refused with {WriteOutcome.Name(response.outcome)}"
    return PermanentError(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, message)


class Writer:
    """Sends the writes of one client. Thread-safe."""

    def __init__(self, cluster: Cluster) -> None:
        # It also guards `locks`.
        self._lock = cluster.create_lock()
        self.locks = KeyLocks(self._lock)
        self.failure_count = 0
        self.last_abandoned_sequence = 0
        self._cluster = cluster
        self._client_id = secrets.randbits(64) | 1
        self._last_sequence = 0
        self._known_revision = 0
        self._first_base_revision = 0
        # The writes that are in flight, or that were abandoned and may still be applied.
        self._unresolved_count = 0
        # For each key, the sequences of the unfinished writes that change it and another key, in ascending order.
        self._atomic_sequences_by_key: dict[Key, list[int]] = {}
        # The deletes and redefinitions of each fact whose outcome is unknown.
        self._abandoned_ids_by_key: dict[str, list[WriteId]] = {}

    def register_write(self, request: WriteRequest, reusable_locks: LockSet | None = None) -> LockSet:
        """Set the id of `request`, and request its locks, so that sequences and locks have the same order."""
        check_is_not_held(self._lock)
        locks = _create_locks(request)
        with self._lock:
            self._last_sequence += 1
            self._unresolved_count += 1
            request.id.CopyFrom(
                WriteId(
                    client_id=self._client_id,
                    sequence=self._last_sequence,
                    base_revision=self.get_base_revision(),
                    overlaps_earlier_write=self._unresolved_count > 1,
                )
            )
            for key in _get_atomic_keys(request):
                self._atomic_sequences_by_key.setdefault(key, []).append(self._last_sequence)
            locks.sequence = self._last_sequence
            return self.locks.request_locks(locks, reusable_locks)

    def list_previous_sequences(self, request: WriteRequest, locks: LockSet) -> list[int]:
        """Return those of the next attempt, so that no write overtakes a conflicting one or one of several keys."""
        previous_sequences = self.locks.list_previous_sequences(locks)
        with self._lock:
            for change in request.changes if self._atomic_sequences_by_key else ():
                sequences = self._atomic_sequences_by_key.get(_get_key(change), [])
                if index := bisect_left(sequences, request.id.sequence):
                    previous_sequences.add(sequences[index - 1])
        return sorted(previous_sequences)

    def prepare_attempt(self, request: WriteRequest, locks: LockSet) -> None:
        """Set the fields that order the next attempt of `request`."""
        request.previous_sequences[:] = self.list_previous_sequences(request, locks)
        # A write before the previous barrier may be abandoned later, without a new attempt of this one.
        request.last_abandoned_sequence = request.id.sequence - 1 if locks.is_barrier else self.last_abandoned_sequence

    def run_with_locks(
        self, namespace: str, names: Iterable[str], deadline: float, change: Callable[[], _Result]
    ) -> _Result:
        """Order a change that is no write."""

        def run_change() -> _Result:
            locks = self.locks.request_locks(LockSet({(namespace, name): Mode.EXCLUSIVE for name in names}))
            try:
                self.locks.wait_for_locks(locks, deadline)
                return change()
            finally:
                self.locks.release_locks(locks)

        check_is_not_held(self._lock)
        return run_outside_main_thread(run_change, TICK_S)

    def get_base_revision(self) -> int:
        revision = max(self._known_revision, self._cluster.topology.revision)
        self._first_base_revision = self._first_base_revision or revision
        return revision

    def get_first_base_revision(self) -> int:
        """Return a revision that precedes every write of this client."""
        return self._first_base_revision or self.get_base_revision()

    def record_revision(self, revision: int) -> None:
        self._known_revision = max(self._known_revision, revision)

    def send_write(self, request: WriteRequest) -> WriteResponse:
        check_is_not_held(self._lock)
        return run_outside_main_thread(lambda: self._run_write(request), TICK_S)

    def _run_write(self, request: WriteRequest) -> WriteResponse:
        deadline = self._cluster.compute_deadline()
        locks = self.register_write(request)
        response = None
        try:
            self.locks.wait_for_locks(locks, deadline)
            response = self._send_attempts(request, locks, deadline)
        except (PermanentError, RetryableError):
            self._resolve_write()
            raise
        except BaseException:
            self._record_abandoned_write(request)
            raise
        finally:
            self._remove_atomic_write(request)
            self.release_write(locks, has_failed=response is None)
        self._resolve_write()
        return response

    def release_write(self, locks: LockSet, *, has_failed: bool) -> None:
        with self._lock:
            # Even a published value that was refused may have replaced one whose outcome is unknown.
            if has_failed:
                self.last_abandoned_sequence = max(self.last_abandoned_sequence, locks.sequence)
            self.locks.release_locks(locks)
            self.failure_count += has_failed

    def cancel_abandoned_writes(self, keys: Iterable[str], deadline: float) -> None:
        """Call it with the locks of the facts before a define, which has no WriteId that would order it.

        The cluster gives an id one outcome, so a write with the same id and a false condition cancels a delayed one.
        """
        for key in keys:
            while ids := self._abandoned_ids_by_key.get(key):
                condition = Condition(key=key, version=_UNMATCHABLE_VERSION)
                request = WriteRequest(id=ids[-1], conditions=[condition], changes=[Change(invalidate_fact=key)])
                Call(self._cluster, "Write", WriteResponse, deadline).send_request(request)
                with self._lock:
                    ids.pop()
                    if not ids:
                        self._abandoned_ids_by_key.pop(key, None)

    def _record_abandoned_write(self, request: WriteRequest) -> None:
        with self._lock:
            for change in request.changes:
                if key := change.delete_fact or change.redefine_fact.key:
                    self._abandoned_ids_by_key.setdefault(key, []).append(copy(request.id))
                if len(self._abandoned_ids_by_key) > _MAX_ABANDONED_KEY_COUNT:
                    del self._abandoned_ids_by_key[next(iter(self._abandoned_ids_by_key))]

    def _resolve_write(self) -> None:
        with self._lock:
            self._unresolved_count -= 1

    def _remove_atomic_write(self, request: WriteRequest) -> None:
        keys = _get_atomic_keys(request)
        with self._lock:
            for key in keys:
                self._atomic_sequences_by_key[key].remove(request.id.sequence)
                if not self._atomic_sequences_by_key[key]:
                    del self._atomic_sequences_by_key[key]

    def _send_attempts(self, request: WriteRequest, locks: LockSet, deadline: float) -> WriteResponse:
        discover_nodes(self._cluster, deadline)
        call = _WriteCall(self._cluster, self, request, locks, deadline)
        while True:
            # The sequence stays, so a renewed write keeps its order.
            request.id.base_revision = self.get_base_revision()
            request.ClearField("previous_sequences")
            response = call.send_request(request)
            self.record_revision(response.revision)
            if (rejection := find_rejection(response)) is None:
                return response
            if call.may_be_applied:
                raise create_unknown_outcome(rejection)
            if response.outcome != WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED:
                raise rejection
            # A compare-and-set on another thread is no barrier, but refuses this sequence for ever.
            may_be_fenced = request.conditions and request.id.sequence <= self.last_abandoned_sequence
            if may_be_fenced or locks.has_later_barrier or (locks.has_later_write and _get_atomic_keys(request)):
                raise create_unavailable(
                    f"base_revision {request.id.base_revision} is older than the retry history,"
                    " and a later write of this client may have changed or tested some of the keys"
                )


class _WriteCall(Call[WriteResponse]):
    """Starts another attempt when a write has failed for which the cluster may defer this one."""

    def __init__(
        self, cluster: Cluster, writer: Writer, request: WriteRequest, locks: LockSet, deadline: float
    ) -> None:
        super().__init__(cluster, "Write", WriteResponse, deadline, is_change=True)
        self._writer = writer
        self._request = request
        self._locks = locks
        self._failure_count = 0

    def _send_attempt(self, address: str, request: Message) -> WriteResponse:
        self._failure_count = self._writer.failure_count
        self._writer.prepare_attempt(self._request, self._locks)
        return super()._send_attempt(address, self._request)

    def _is_rejection(self, response: WriteResponse) -> bool:
        return find_rejection(response) is not None

    def _check_progress(self, address: str, watchdog: Watchdog) -> None:
        super()._check_progress(address, watchdog)
        if self._failure_count != self._writer.failure_count and (
            self._writer.list_previous_sequences(self._request, self._locks) != self._request.previous_sequences
        ):
            raise OutdatedRequestError


def _create_locks(request: WriteRequest) -> LockSet:
    modes = dict.fromkeys(map(_get_key, request.changes), Mode.WRITE)
    is_single_update = len(request.changes) == len(request.conditions) == 1 and request.conditions[0].version != 0
    update_mode = Mode.BLOCKING_COMPARE_AND_SET if is_single_update else Mode.UPDATE
    for key in {("evidence", condition.key) for condition in request.conditions}:
        modes[key] = update_mode if key in modes else Mode.TEST
    return LockSet(modes)


def _get_atomic_keys(request: WriteRequest) -> set[Key]:
    """Return the keys that `request` changes, if there are several."""
    keys = set(map(_get_key, request.changes)) if len(request.changes) > 1 else set()
    return keys if len(keys) > 1 else set()


def _get_key(change: Change) -> Key:
    match change.WhichOneof("change"):
        case "put":
            return "evidence", change.put.key
        case "delete_evidence":
            return "evidence", change.delete_evidence
        case "redefine_fact" | "invalidate_fact" | "delete_fact":
            return "fact", change.redefine_fact.key or change.invalidate_fact or change.delete_fact
        case "set_hold_policy":
            return "hold policy", change.set_hold_policy.prefix
        case _:
            return "function", change.set_function_version.function or change.change_rollout.function
