"""Merges waiting writes into one atomic write, so that their holds do not add up."""

from concurrent.futures import Future

from factd._limits import BATCH_COUNT, MAX_KEY_BYTES, MAX_REQUEST_BYTES, MAX_VALUE_BYTES
from factd._locks import LockSet
from factd.v1.evidence_pb2 import Change, WriteRequest, WriteResponse


def is_mergeable(request: WriteRequest) -> bool:
    """Return whether `request` is a valid, unconditional write of evidence."""
    return (
        bool(request.changes)
        and not request.conditions
        and all(
            0 < len(_get_evidence_key(change).encode()) <= MAX_KEY_BYTES and len(change.put.value) <= MAX_VALUE_BYTES
            for change in request.changes
        )
    )


class WriteGroup:
    """The lock of the Writer guards a group until it has `merged_write`, and it is constant afterwards."""

    def __init__(self, first_request: WriteRequest, first_locks: LockSet) -> None:
        # The thread of the first request waits for its locks, and then sends the merged write.
        self.first_request = first_request
        self.first_locks = first_locks
        self.merged_write: tuple[WriteRequest, LockSet] | None = None
        self.response: Future[WriteResponse] = Future()
        self._requests_by_key: dict[str, WriteRequest] = {}
        self._changes_by_key: dict[str, Change] = {}
        self._byte_count = 0

    def add_request(self, request: WriteRequest) -> None:
        for change in request.changes:
            key = _get_evidence_key(change)
            self._byte_count += change.ByteSize() - self._changes_by_key.get(key, Change()).ByteSize()
            self._requests_by_key[key] = request
            self._changes_by_key[key] = change

    def has_common_key(self, locks: LockSet) -> bool:
        return any(name in self._changes_by_key for _, name in locks.modes)

    def has_capacity(self, request: WriteRequest) -> bool:
        return (
            len(self._changes_by_key) + len(request.changes) <= BATCH_COUNT
            and self._byte_count + request.ByteSize() <= MAX_REQUEST_BYTES // 2
        )

    def merge_requests(self) -> WriteRequest:
        return WriteRequest(changes=self._changes_by_key.values())

    def is_overwritten(self, request: WriteRequest) -> bool:
        """Return whether a later member has replaced a change of `request`."""
        return any(self._requests_by_key[_get_evidence_key(change)] is not request for change in request.changes)


def _get_evidence_key(change: Change) -> str:
    """Return an empty string for a change of something else."""
    return change.put.key or change.delete_evidence
