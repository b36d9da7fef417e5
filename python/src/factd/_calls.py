"""Unary calls with retries and failover."""

import time
from contextlib import closing, suppress
from typing import Generic

from google.protobuf.message import Message

from factd._cluster import Attempt, Cluster, Response
from factd._limits import MAX_REQUEST_BYTES
from factd._signals import check_is_not_cancelled, run_outside_main_thread
from factd._watchdog import MIN_TIMEOUT_TICK_COUNT, TICK_S, Watchdog
from factd.errors import (
    FactdError,
    PermanentError,
    RetryableError,
    create_invalid_argument,
    create_unavailable,
    create_unknown_outcome,
)
from factd.v1.cluster_pb2 import GetTopologyRequest, Topology
from factd.v1.common_pb2 import ErrorCode


def send_read(
    cluster: Cluster, method: str, request: Message, response_type: type[Response], deadline: float | None = None
) -> Response:
    """Make a call that changes nothing."""
    return Call(cluster, method, response_type, deadline or cluster.compute_deadline()).send_request(request)


def fetch_topology(cluster: Cluster, deadline: float | None = None) -> Topology:
    return send_read(cluster, "GetTopology", GetTopologyRequest(), Topology, deadline)


def discover_nodes(cluster: Cluster, deadline: float) -> None:
    """Fetch the topology unless it is known."""
    if not cluster.topology.nodes:
        fetch_topology(cluster, deadline)


class OutdatedRequestError(Exception):
    """Ends an attempt, so that the next one starts at once."""


class Call(Generic[Response]):
    """The attempts of one unary call. Its request must be safe to repeat."""

    def __init__(
        self, cluster: Cluster, method: str, response_type: type[Response], deadline: float, *, is_change: bool = False
    ) -> None:
        # Whether an attempt has ended without a refusal, or was abandoned.
        self.may_be_applied = False
        self._cluster = cluster
        self._method = method
        self._response_type = response_type
        self._deadline = deadline
        self._is_change = is_change
        # The node may wait until then by design.
        self._wait_deadline = 0.0
        self._timeout_tick_count = MIN_TIMEOUT_TICK_COUNT
        # The first attempt that stalled continues beside the later ones, since it may be a slow transfer.
        self._stalled_attempt: Attempt[Response] | None = None

    def send_request(self, request: Message) -> Response:
        if request.ByteSize() > MAX_REQUEST_BYTES:
            raise create_invalid_argument(
                f"the request has {request.ByteSize()} bytes; the limit is {MAX_REQUEST_BYTES}"
            )
        if not isinstance(request, GetTopologyRequest):
            discover_nodes(self._cluster, self._deadline)
        return run_outside_main_thread(lambda: self._run_call(request), TICK_S)

    def _run_call(self, request: Message) -> Response:
        try:
            response = self._repeat_attempts(request)
            if self._is_rejection(response) and (accepted := self._wait_for_stalled_change()) is not None:
                return accepted
            return response
        except FactdError as error:
            if (accepted := self._wait_for_stalled_change()) is not None:
                return accepted
            if self.may_be_applied:
                raise create_unknown_outcome(error) from error
            raise
        finally:
            if self._stalled_attempt:
                self._stalled_attempt.close()
                self._stalled_attempt = None

    def _is_rejection(self, response: Response) -> bool:
        """Return whether `response` refuses only its own attempt."""
        return False

    def _record_failure(self, error: FactdError) -> None:
        # A broken connection and a refusal both have the code UNAVAILABLE.
        self.may_be_applied |= self._is_change and error.code == ErrorCode.ERROR_CODE_UNAVAILABLE

    def _wait_for_stalled_change(self) -> Response | None:
        """Return the stalled attempt's response unless it is refused. Set `may_be_applied` if it stalls again."""
        attempt = self._stalled_attempt
        if not (self._is_change and attempt):
            return None
        watchdog = Watchdog(self._cluster, attempt.connection, None, self._timeout_tick_count)
        with closing(watchdog), suppress(FactdError):
            while not attempt.wait_for_end(min(TICK_S, self._deadline - time.monotonic())):
                Call._check_progress(self, attempt.connection.address, watchdog)
        response = self._poll_stalled_attempt()
        self.may_be_applied |= self._stalled_attempt is not None
        return response

    def _repeat_attempts(self, request: Message) -> Response:
        failure_count = 0
        rejecting_addresses: set[str] = set()
        while True:
            check_is_not_cancelled()
            address = self._cluster.get_preferred_address()
            try:
                return self._send_attempt(address, request)
            except OutdatedRequestError:
                self.may_be_applied |= self._is_change
            except PermanentError as error:
                # Until the client knows its cluster, a node of another one cannot say why it rejects the token.
                is_denial = error.code == ErrorCode.ERROR_CODE_ACCESS_DENIED
                if not is_denial or self._cluster.identity.cluster_uid or address in rejecting_addresses:
                    raise
                rejecting_addresses.add(address)
                self._cluster.demote_address(address)
            except RetryableError as error:
                if error.code == ErrorCode.ERROR_CODE_REQUEST_EXPIRED:
                    raise
                self._cluster.demote_address(address)
                failure_count += 1
                if not self._cluster.wait_before_retry(failure_count, self._deadline):
                    raise

    def _send_attempt(self, address: str, request: Message) -> Response:
        timeout_s = self._deadline - time.monotonic()
        attempt = self._cluster.start_call(address, self._method, request, self._response_type, timeout_s)
        watchdog = Watchdog(self._cluster, attempt.connection, None, self._timeout_tick_count)
        try:
            while not attempt.wait_for_end(min(TICK_S, self._deadline - time.monotonic())):
                if (response := self._poll_stalled_attempt()) is not None:
                    return response
                try:
                    self._check_progress(address, watchdog)
                except FactdError:
                    self.may_be_applied |= self._is_change and self._stalled_attempt is not None
                    self._stalled_attempt = self._stalled_attempt or attempt
                    raise
            try:
                return attempt.read_response()
            except FactdError as error:
                self._record_failure(error)
                if (response := self._poll_stalled_attempt()) is not None:
                    return response
                raise
        finally:
            self._timeout_tick_count = watchdog.timeout_tick_count
            watchdog.close()
            if attempt is not self._stalled_attempt:
                attempt.close()

    def _check_progress(self, address: str, watchdog: Watchdog) -> None:
        check_is_not_cancelled()
        now = time.monotonic()
        if now >= self._deadline:
            raise create_unavailable(f"{address}: DEADLINE_EXCEEDED: no response")
        watchdog.tick(is_response_due=now >= self._wait_deadline)

    def _poll_stalled_attempt(self) -> Response | None:
        if (attempt := self._stalled_attempt) and attempt.wait_for_end():
            self._stalled_attempt = None
            with closing(attempt):
                try:
                    response = attempt.read_response()
                except FactdError as error:
                    self._record_failure(error)
                else:
                    return None if self._is_rejection(response) else response
        return None
