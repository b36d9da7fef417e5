"""Lookups, whose keys a node can refuse one by one."""

import time
from collections.abc import Sequence

from google.protobuf.message import Message

from factd._calls import Call
from factd._cluster import Cluster
from factd._limits import convert_to_milliseconds
from factd.errors import PermanentError, create_error
from factd.v1.facts_pb2 import FactStatus, LookupRequest, LookupResponse, LookupResult


def look_up_batch(
    cluster: Cluster,
    keys: Sequence[str],
    wait_deadline: float,
    *,
    include_stale_value: bool = False,
    max_stale_age_ms: int | None = None,
    is_consistent: bool = False,
) -> LookupResponse:
    """Repeat the refused keys on other nodes. With `is_consistent`, a refusal fails the whole call."""
    deadline = cluster.compute_deadline(max(0, wait_deadline - time.monotonic()))
    results: dict[int, LookupResult] = {}
    indexes = list(range(len(keys)))
    failure_count = 0
    while True:
        address = cluster.get_preferred_address()
        request = LookupRequest(
            keys=[keys[index] for index in indexes],
            include_stale_value=include_stale_value,
            max_stale_age_ms=max_stale_age_ms,
            is_consistent=is_consistent,
        )
        response = _LookupCall(cluster, request, deadline, wait_deadline).send_request(request)
        for index, result in zip(indexes, response.results, strict=True):
            result.id = index
            results[index] = result
        refusals = [result for result in response.results if result.status == FactStatus.FACT_STATUS_REFUSED]
        if not refusals:
            return response if len(indexes) == len(keys) else LookupResponse(results=results.values())
        errors = [create_error(result.error_code, f"key {keys[result.id]!r}: {result.message}") for result in refusals]
        for error in errors:
            if isinstance(error, PermanentError):
                raise error
        cluster.demote_address(address)
        failure_count += 1
        if not cluster.wait_before_retry(failure_count, deadline):
            raise errors[0]
        indexes = [result.id for result in refusals]


class _LookupCall(Call[LookupResponse]):
    """Each attempt waits only for the rest of the caller's wait time."""

    def __init__(self, cluster: Cluster, request: LookupRequest, deadline: float, wait_deadline: float) -> None:
        super().__init__(cluster, "Lookup", LookupResponse, deadline)
        self._request = request
        self._wait_deadline = wait_deadline

    def _send_attempt(self, address: str, request: Message) -> LookupResponse:
        self._request.wait_ms = convert_to_milliseconds(max(0, self._wait_deadline - time.monotonic()))
        return super()._send_attempt(address, self._request)
