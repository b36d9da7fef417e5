"""Connections to the nodes of one cluster, and unary calls with retries and failover."""

import random
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

import grpc
from google.protobuf.message import Message

from factd._limits import MAX_MESSAGE_BYTES, MAX_REQUEST_BYTES
from factd.errors import (
    FactdError,
    PermanentError,
    RetryableError,
    convert_rpc_error,
    create_invalid_argument,
    create_unknown_outcome,
)
from factd.options import ClientOptions
from factd.v1.cluster_pb2 import GetTopologyRequest, Topology
from factd.v1.common_pb2 import ErrorCode

SERVICE_PATH = "/factd.v1.Factd/"
# A node that has sent nothing for this long is probed. Held writes and waiting lookups are silent too.
PROBE_DELAY_S = 0.5
PROBE_TIMEOUT_S = 1.5
_MIN_BACKOFF_S = 0.005
_MAX_BACKOFF_S = 0.5
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    ("grpc.enable_retries", 0),
]

Response = TypeVar("Response", bound=Message)


class Cluster:
    """Calls go to one node until it fails or stops answering probes, and then to the next. Thread-safe."""

    def __init__(self, options: ClientOptions | str | None) -> None:
        self.options = (
            ClientOptions(options) if isinstance(options, str) else options or ClientOptions.from_environment()
        )
        self.topology = Topology()
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._channels: dict[tuple[str, bytes | None], grpc.Channel] = {}
        self._ca_certificates = self._read_ca_file()
        self._cluster_uid = 0
        # In order of preference.
        self._addresses = self.options.list_endpoints()
        random.shuffle(self._addresses)

    def close(self) -> None:
        with self._lock:
            self._closed.set()
            for channel in self._channels.values():
                channel.close()

    def compute_deadline(self, wait_s: float = 0) -> float:
        return time.monotonic() + self.options.timeout_s + wait_s

    def call(
        self, method: str, request: Message, response_type: type[Response], deadline: float | None = None
    ) -> Response:
        """Make a call that changes nothing."""
        return Call(self, method, response_type, deadline or self.compute_deadline()).send_request(request)

    def fetch_topology(self, deadline: float | None = None) -> Topology:
        return self._record_topology(self.call("GetTopology", GetTopologyRequest(), Topology, deadline))

    def discover_nodes(self, deadline: float) -> None:
        """Fetch the topology unless it is known."""
        if not self._cluster_uid:
            self.fetch_topology(deadline)

    def probe_node(self, address: str, node_id: int | None = None) -> None:
        """Raise FactdError unless `address` answers, on behalf of `node_id` if that is set."""
        future = self.start_call(address, "GetTopology", GetTopologyRequest(), PROBE_TIMEOUT_S, node_id)
        try:
            self._record_topology(Topology.FromString(future.result()))
        except grpc.RpcError as error:
            raise convert_rpc_error(address, error) from None

    def check_liveness(self, address: str, node_id: int | None = None) -> None:
        """Like probe_node, but ignore a failure if this process stalled, as when a function holds the GIL."""
        start_time = time.monotonic()
        try:
            self.probe_node(address, node_id)
        except RetryableError:
            if time.monotonic() - start_time < 1.1 * PROBE_TIMEOUT_S:
                raise

    def get_preferred_address(self) -> str:
        return self._addresses[0]

    def demote_address(self, address: str) -> None:
        """Prefer every other address, and pick up a replaced CA file."""
        with self._lock:
            self._addresses = sorted(self._addresses, key=lambda other: other == address)
            # The file may be missing for a moment while it is replaced.
            with suppress(OSError):
                self._ca_certificates = self._read_ca_file()

    def wait_before_retry(self, failure_count: int, deadline: float) -> bool:
        """Back off, and return whether there is time for another attempt."""
        backoff_s = min(_MAX_BACKOFF_S, _MIN_BACKOFF_S * 2 ** min(failure_count, 10)) * random.uniform(0.5, 1)
        self._closed.wait(min(backoff_s, deadline - time.monotonic()))
        return time.monotonic() < deadline

    def start_call(
        self, address: str, method: str, request: Message, timeout_s: float, node_id: int | None = None
    ) -> grpc.Future:
        """Return the future of the serialized response."""
        payload = request.SerializeToString()
        with self._lock:
            stub = self._get_channel(address).unary_unary(SERVICE_PATH + method)
            return stub.future(payload, timeout=timeout_s, metadata=self._create_headers(node_id))

    def start_stream(self, address: str, method: str, requests: Iterator[bytes], node_id: int | None) -> grpc.Call:
        """Return an iterator over the serialized responses."""
        with self._lock:
            stub = self._get_channel(address).stream_stream(SERVICE_PATH + method)
            return stub(requests, metadata=self._create_headers(node_id))

    def _create_headers(self, node_id: int | None) -> list[tuple[str, str]]:
        headers = []
        if self.options.token is not None:
            headers.append(("authorization", f"Bearer {self.options.token.strip()}"))
        if self._cluster_uid:
            headers.append(("factd-cluster-uid", str(self._cluster_uid)))
        if node_id is not None:
            headers.append(("factd-node-id", str(node_id)))
        return headers

    def _get_channel(self, address: str) -> grpc.Channel:
        if self._closed.is_set():
            raise PermanentError(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "the client is closed")
        key = (address, self._ca_certificates)
        if key not in self._channels:
            if self._ca_certificates is None:
                self._channels[key] = grpc.insecure_channel(address, _CHANNEL_OPTIONS)
            else:
                credentials = grpc.ssl_channel_credentials(self._ca_certificates)
                self._channels[key] = grpc.secure_channel(address, credentials, _CHANNEL_OPTIONS)
        return self._channels[key]

    def _read_ca_file(self) -> bytes | None:
        return None if self.options.ca_file is None else Path(self.options.ca_file).read_bytes()

    def _record_topology(self, topology: Topology) -> Topology:
        with self._lock:
            self._cluster_uid = self._cluster_uid or topology.cluster_uid
            if topology.revision >= self.topology.revision:
                self.topology = topology
                current = [*self.options.list_endpoints(), *(node.client_address for node in topology.nodes)]
                self._addresses = [
                    address for address in dict.fromkeys(self._addresses + current) if address in current
                ]
        return topology


class Call(Generic[Response]):
    """The attempts of one unary call. Its request must be safe to repeat."""

    def __init__(
        self, cluster: Cluster, method: str, response_type: type[Response], deadline: float, *, is_change: bool = False
    ) -> None:
        self.may_be_applied = False
        self._cluster = cluster
        self._method = method
        self._response_type = response_type
        self._deadline = deadline
        self._is_change = is_change

    def send_request(self, request: Message) -> Response:
        if request.ByteSize() > MAX_REQUEST_BYTES:
            raise create_invalid_argument(
                f"the request has {request.ByteSize()} bytes; the limit is {MAX_REQUEST_BYTES}"
            )
        if not isinstance(request, GetTopologyRequest):
            self._cluster.discover_nodes(self._deadline)
        failure_count = 0
        while True:
            address = self._cluster.get_preferred_address()
            try:
                return self._response_type.FromString(self._send_attempt(address, request))
            except FactdError as error:
                if isinstance(error, RetryableError) and error.code != ErrorCode.ERROR_CODE_REQUEST_EXPIRED:
                    # A broken connection and a refusal both have the code UNAVAILABLE.
                    self.may_be_applied |= self._is_change and error.code == ErrorCode.ERROR_CODE_UNAVAILABLE
                    self._cluster.demote_address(address)
                    failure_count += 1
                    if self._cluster.wait_before_retry(failure_count, self._deadline):
                        continue
                if self.may_be_applied and error.code != ErrorCode.ERROR_CODE_INVALID_ARGUMENT:
                    raise create_unknown_outcome(error) from error
                raise

    def _send_attempt(self, address: str, request: Message) -> bytes:
        future = self._cluster.start_call(address, self._method, request, self._deadline - time.monotonic())
        try:
            while True:
                with suppress(grpc.FutureTimeoutError):
                    return bytes(future.result(PROBE_DELAY_S))
                if self._deadline - time.monotonic() > PROBE_TIMEOUT_S:
                    self._cluster.check_liveness(address)
        except grpc.RpcError as error:
            raise convert_rpc_error(address, error) from None
        finally:
            future.cancel()
