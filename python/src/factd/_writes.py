"""Write ids, with which the cluster applies a retried write once, and never over a later one."""

import secrets
import threading

from factd._cluster import Call, Cluster
from factd.errors import FactdError, PermanentError, RetryableError, create_unknown_outcome
from factd.v1.common_pb2 import ErrorCode
from factd.v1.evidence_pb2 import WriteId, WriteOutcome, WriteRequest, WriteResponse


def find_rejection(response: WriteResponse) -> FactdError | None:
    """Return the error for an outcome other than APPLIED and CONDITION_FAILED."""
    if response.outcome in (WriteOutcome.WRITE_OUTCOME_APPLIED, WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED):
        return None
    message = f"change {response.failed_index} was refused with {WriteOutcome.Name(response.outcome)}"
    return PermanentError(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, message)


class Writer:
    """Sends the writes of one client. Thread-safe."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._lock = threading.Lock()
        self._client_id = secrets.randbits(64) | 1
        self._last_sequence = 0
        self._known_revision = 0
        # The writes that are in flight, or that were abandoned and may still be applied.
        self._unresolved_count = 0

    def create_id(self) -> WriteId:
        """Return an id without its base_revision. Call resolve_write once the write has a definite outcome."""
        with self._lock:
            self._last_sequence += 1
            self._unresolved_count += 1
            return WriteId(
                client_id=self._client_id,
                sequence=self._last_sequence,
                overlaps_earlier_write=self._unresolved_count > 1,
            )

    def resolve_write(self) -> None:
        with self._lock:
            self._unresolved_count -= 1

    def get_base_revision(self) -> int:
        return max(self._known_revision, self._cluster.topology.revision)

    def record_revision(self, revision: int) -> None:
        self._known_revision = max(self._known_revision, revision)

    def send_write(self, request: WriteRequest) -> WriteResponse:
        deadline = self._cluster.compute_deadline()
        self._cluster.discover_nodes(deadline)
        response = self._send_with_new_id(request, deadline)
        # The response has a recent revision, on which the next id is based.
        while response.outcome == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED:
            response = self._send_with_new_id(request, deadline)
        if rejection := find_rejection(response):
            raise rejection
        return response

    def _send_with_new_id(self, request: WriteRequest, deadline: float) -> WriteResponse:
        request.id.CopyFrom(self.create_id())
        request.id.base_revision = self.get_base_revision()
        call = Call(self._cluster, "Write", WriteResponse, deadline, is_change=True)
        try:
            response = call.send_request(request)
        except (PermanentError, RetryableError):
            self.resolve_write()
            raise
        self.record_revision(response.revision)
        if response.outcome == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED and call.may_be_applied:
            raise create_unknown_outcome("an earlier attempt is older than the cluster's retry history")
        self.resolve_write()
        return response
