"""The topology of one cluster, and the connections to its nodes."""

import itertools
import random
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Generic, TypeVar
from weakref import WeakSet, ref

import grpc
from google.protobuf.message import Message

from factd._connection import ClusterIdentity, Connection
from factd._event import SignalSafeEvent
from factd._failback import Failback
from factd._limits import clamp_timeout
from factd.errors import FactdError, PermanentError, create_unavailable
from factd.options import ClientOptions
from factd.v1.cluster_pb2 import GetTopologyRequest, Topology
from factd.v1.common_pb2 import ErrorCode
from factd.v1.evidence_pb2 import GetRequest, GetResponse

SERVICE_PATH = "/factd.v1.Factd/"
PROBE_TIMEOUT_S = 1.5
_MIN_BACKOFF_S = 0.005
_MAX_BACKOFF_S = 0.5
_CONNECT_TIMEOUT_S = 20
# Calls that started before a slow connection opened time out within this time.
_SLOW_CONNECTION_GRACE_S = 3
_CLOSE_TIMEOUT_S = 1
_POLL_INTERVAL_S = 1
_HEALTH_PROBE = GetRequest()  # Without a key, every token may send it.

Response = TypeVar("Response", bound=Message)


class Cluster:
    """Calls go to one node until it fails or stops answering probes, and then to the next. Thread-safe."""

    def __init__(self, options: ClientOptions | str | None) -> None:
        self.options = (
            ClientOptions(options) if isinstance(options, str) else options or ClientOptions.from_environment()
        )
        self._closed = SignalSafeEvent()
        self._ca_certificates = self._read_ca_file()
        # Collecting the channels of a parent process would call gRPC.
        self._inherited_connections: list[Connection] = []
        self._create_process_state()
        self.identity = ClusterIdentity(self._lock, self.options.min_epoch)

    def _create_process_state(self) -> None:
        self.topology = Topology()
        # It also guards the identity and the connections.
        self._lock = threading.RLock()
        # The locks of the client that its caller's thread can hold, and that closing needs.
        self.client_locks = [self._lock]
        self._connections_by_address: dict[str, Connection] = {}
        # Includes the replaced connections that still have calls.
        self._all_connections: WeakSet[Connection] = WeakSet()
        # The addresses with a replaced connection that may still open.
        self._opening_addresses: set[str] = set()
        # In order of preference.
        self._addresses = self.options.list_endpoints()
        random.shuffle(self._addresses)
        self._failback = Failback(self._addresses[0])

    def close(self) -> None:
        with self._lock:
            self._closed.set()
            connections = list(self._all_connections)
        _close_connections(connections)

    def prepare_fork(self, after_fork: ExitStack) -> None:
        after_fork.enter_context(self._lock)
        self._connections_by_address.clear()
        _close_connections(list(self._all_connections))

    def reset_in_child(self) -> None:
        """Keep the identity of the cluster, and drop what belongs to the parent's threads."""
        self._inherited_connections.extend(self._all_connections)
        self._create_process_state()
        self.identity = self.identity.copy_with_lock(self._lock)

    def create_lock(self) -> threading.RLock:
        self.client_locks.append(lock := threading.RLock())
        return lock

    def check_is_open(self) -> None:
        if self._closed.is_set():
            raise PermanentError(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "the client is closed")

    def compute_deadline(self, wait_s: float = 0) -> float:
        return time.monotonic() + clamp_timeout(self.options.timeout_s + wait_s)

    def probe_node(self, address: str, node_id: int | None = None) -> None:
        """Raise FactdError unless `address` answers, on behalf of `node_id` if that is set."""
        with closing(self.start_probe(address, node_id)) as probe:
            if not probe.wait_for_end(PROBE_TIMEOUT_S):
                self.replace_connection(probe.connection)
                raise create_unavailable(f"{address}: no response for {PROBE_TIMEOUT_S} s")
            probe.read_response()

    def start_probe(self, route: str | Connection, node_id: int | None) -> "Attempt[Topology]":
        probe = self.start_call(route, "GetTopology", GetTopologyRequest(), Topology, None, node_id)
        # gRPC resets a cancelled call even if its headers still wait behind a large transfer. A node takes that
        # for a protocol error, and closes the connection.
        probe.is_cancellable = False
        return probe

    def get_preferred_address(self) -> str:
        return self._addresses[0]

    def list_addresses(self) -> list[str]:
        return list(self._addresses)

    def demote_address(self, address: str) -> None:
        """Prefer every other address, and pick up a replaced CA file."""
        with self._lock:
            self._addresses = sorted(self._addresses, key=lambda other: other == address)
            self.reconnect_load_balancer(address)
            # The file may be missing for a moment while it is replaced.
            with suppress(OSError):
                if (ca_certificates := self._read_ca_file()) != self._ca_certificates:
                    self._ca_certificates = ca_certificates
                    for connection in list(self._connections_by_address.values()):
                        self.replace_connection(connection)

    def try_failback(self) -> None:
        """Probe the first choice while another address is preferred, and return to it once it is stable."""
        address = self._failback.address
        if self.get_preferred_address() == address:
            return
        is_healthy = False
        slow_addresses = [node.client_address for node in self.topology.nodes if node.id in self.topology.slow_nodes]
        # Unlike a topology, a read needs a barrier.
        with (
            suppress(FactdError),
            closing(self.start_call(address, "Get", _HEALTH_PROBE, GetResponse, PROBE_TIMEOUT_S)) as probe,
        ):
            if probe.wait_for_end(PROBE_TIMEOUT_S):
                probe.read_response()
                is_healthy = address not in slow_addresses
        if self._failback.record_probe(is_healthy=is_healthy):
            with self._lock:
                self._addresses = sorted(self._addresses, key=lambda other: other != address)

    def reconnect_load_balancer(self, address: str) -> None:
        """After a failure at an address that no member advertises, let a new connection reach another node."""
        with self._lock:
            connection = self._connections_by_address.get(address)
            if (
                connection
                and time.monotonic() > connection.min_reconnect_time
                and all(node.client_address != address for node in self.topology.nodes)
            ):
                self.replace_connection(connection)

    def replace_connection(self, connection: Connection) -> None:
        """Give later calls a new connection. The calls of `connection` continue."""
        with self._lock:
            if self._connections_by_address.get(connection.address) is connection:
                del self._connections_by_address[connection.address]
                if not connection.has_response and connection.address not in self._opening_addresses:
                    # The client may be closed, and no thread can start while the interpreter exits.
                    with suppress(FactdError, RuntimeError):
                        probe = self.start_probe(connection, None)
                        threading.Thread(
                            target=self._adopt_slow_connection, args=[probe], name="factd-connect", daemon=True
                        ).start()
                        self._opening_addresses.add(connection.address)
                connection.release_reference()

    def wait_before_retry(self, failure_count: int, deadline: float) -> bool:
        """Back off, and return whether there is time for another attempt."""
        backoff_s = min(_MAX_BACKOFF_S, _MIN_BACKOFF_S * 2 ** min(failure_count, 10)) * random.uniform(0.5, 1)
        self._closed.wait(min(backoff_s, deadline - time.monotonic()))
        return time.monotonic() < deadline

    def start_call(
        self,
        route: str | Connection,
        method: str,
        request: Message,
        response_type: type[Response],
        timeout_s: float | None,
        node_id: int | None = None,
    ) -> "Attempt[Response]":
        """Start a call on a connection, or on the current connection of an address. Close the result."""
        payload = request.SerializeToString()
        with self._lock:
            connection = self._acquire_connection(route)
            stub = connection.channel.unary_unary(SERVICE_PATH + method)
            future = stub.future(payload, timeout=timeout_s, metadata=self._create_headers(connection, node_id))
        return Attempt(self, connection, future, response_type)

    def start_stream(
        self, route: str | Connection, method: str, requests: Iterator[bytes], node_id: int | None
    ) -> tuple[Connection, grpc.Call]:
        """Return a connection, which the caller must release, and an iterator over the serialized responses."""
        with self._lock:
            connection = self._acquire_connection(route)
            stub = connection.channel.stream_stream(SERVICE_PATH + method)
            return connection, stub(requests, metadata=self._create_headers(connection, node_id))

    def record_topology(self, topology: Topology) -> None:
        with self._lock:
            if topology.nodes and not self.topology.nodes:
                threading.Thread(
                    target=_poll_topologies, args=[ref(self), self._closed], name="factd-topology", daemon=True
                ).start()
            if topology.revision >= self.topology.revision:
                self.topology = topology
                current = [*self.options.list_endpoints(), *(node.client_address for node in topology.nodes)]
                self._addresses = [
                    address for address in dict.fromkeys(self._addresses + current) if address in current
                ]

    def _adopt_slow_connection(self, probe: "Attempt[Topology]") -> None:
        """Use a replaced connection again if it answers before its successor, which may be as slow to open."""
        connection = probe.connection
        with closing(probe):
            with suppress(FactdError):
                if probe.wait_for_end(_CONNECT_TIMEOUT_S):
                    probe.read_response()
            with self._lock:
                self._opening_addresses.discard(connection.address)
                successor = self._connections_by_address.get(connection.address)
                if (
                    connection.has_response
                    and not connection.is_closing
                    and connection.ca_certificates == self._ca_certificates
                    and not (successor and successor.has_response)
                ):
                    connection.add_reference()
                    connection.min_reconnect_time = time.monotonic() + _SLOW_CONNECTION_GRACE_S
                    self._connections_by_address[connection.address] = connection
                    if successor:
                        successor.release_reference()

    def _create_headers(self, connection: Connection, node_id: int | None) -> list[tuple[str, str]]:
        headers = self.identity.create_history_headers()
        if self.options.token is not None:
            headers.append(("authorization", f"Bearer {self.options.token.strip()}"))
        if self.identity.cluster_uid:
            headers.append(("factd-cluster-uid", str(self.identity.cluster_uid)))
        if connection.address not in self.options.list_endpoints():
            # A restored cluster has the same uid, so only a configured endpoint may lead to one.
            headers.append(("factd-restore-revision", str(self.identity.restore_revision)))
        if node_id is not None:
            headers.append(("factd-node-id", str(node_id)))
        return headers

    def _acquire_connection(self, route: str | Connection) -> Connection:
        """Add a reference for a call. Keep the lock until it has started, or gRPC may meet a closed channel."""
        self.check_is_open()
        if isinstance(route, Connection) and route.is_closing:
            route = route.address
        if isinstance(route, str):
            if route not in self._connections_by_address:
                self._connections_by_address[route] = Connection(route, self._ca_certificates, self._lock)
                self._all_connections.add(self._connections_by_address[route])
            route = self._connections_by_address[route]
        route.add_reference()
        return route

    def _read_ca_file(self) -> bytes | None:
        return None if self.options.ca_file is None else Path(self.options.ca_file).read_bytes()


def _close_connections(connections: list[Connection]) -> None:
    deadline = time.monotonic() + _CLOSE_TIMEOUT_S
    for connection in connections:
        if not connection.closed.is_set():
            connection.start_closing()
    for connection in connections:
        connection.closed.wait(deadline - time.monotonic())


def _poll_topologies(cluster_reference: ref[Cluster], closed: SignalSafeEvent) -> None:
    """Ask every address in turn, because a node that is cut off from the others learns of no new member."""
    for index in itertools.count():
        if closed.wait(_POLL_INTERVAL_S) or (cluster := cluster_reference()) is None:
            return
        addresses = sorted(cluster.list_addresses())
        with suppress(FactdError):
            cluster.probe_node(addresses[index % len(addresses)])
        cluster.try_failback()
        # A client that nobody has closed can still be collected.
        del cluster


class Attempt(Generic[Response]):
    """One unary gRPC call. No method depends on gRPC's deadline, which a blocked socket suspends."""

    def __init__(
        self, cluster: Cluster, connection: Connection, future: grpc.Future, response_type: type[Response]
    ) -> None:
        self.connection = connection
        self.is_cancellable = True
        self._cluster = cluster
        self._future = future
        self._response_type = response_type
        # The future's own timeouts use the wall clock, which can step back.
        ended = self._ended = SignalSafeEvent()
        future.add_done_callback(lambda _: ended.set())

    def wait_for_end(self, timeout_s: float = 0) -> bool:
        if timeout_s > 0:
            self._ended.wait(timeout_s)
        return bool(self._future.done())

    def read_response(self) -> Response:
        """Call it after the end. Raise FactdError for a failure, another cluster or an older recovery epoch."""
        identity, address = self._cluster.identity, self.connection.address
        try:
            payload = self._future.result()
        except grpc.RpcError as error:
            raise identity.convert_error(address, error, is_unary=True) from None
        if payload is None:
            # gRPC can report OK for a call whose channel was closed before it had read the response.
            raise create_unavailable(f"{address}: the call ended without a response")
        response = self._response_type.FromString(payload)
        identity.check_response(address, self._future, response if isinstance(response, Topology) else None)
        self.connection.has_response = True
        if isinstance(response, Topology):
            self._cluster.record_topology(response)
        return response

    def close(self) -> None:
        """Cancel the call, or else leave it to end with its response or its connection. Call it once."""
        # Otherwise its callback keeps the call from being collected, which would cancel it.
        if self.is_cancellable:
            self._future.cancel()
        self.connection.release_reference()
