"""One connection to an address, and the identity of the cluster behind all connections."""

import threading
import time
from contextlib import suppress
from copy import copy

import grpc

from factd._event import SignalSafeEvent
from factd._fork import record_connection
from factd._limits import MAX_MESSAGE_BYTES
from factd._signals import start_thread
from factd.errors import FactdError, convert_rpc_error, create_unavailable
from factd.v1.cluster_pb2 import Topology

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
    ("grpc.enable_retries", 0),
    # A fixed window bounds what a paused stream buffers.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 8 << 20),
    # Otherwise a new channel would share the TCP connection of the channel that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
]
_MIN_CONNECTION_AGE_S = 1
_EPOCH_HEADER = "factd-recovery-epoch"
_POSITION_HEADER = "factd-position"


class Connection:
    """A channel that closes when its last reference is released. The creator has the first. Thread-safe."""

    def __init__(self, address: str, ca_certificates: bytes | None, lock: threading.RLock) -> None:
        self.address = address
        # Until then, a failed call does not replace a connection to a load balancer.
        self.min_reconnect_time = time.monotonic() + _MIN_CONNECTION_AGE_S
        self.ca_certificates = ca_certificates
        self.has_response = False
        self.is_closing = False
        self.closed = SignalSafeEvent()
        record_connection()
        if ca_certificates is None:
            self.channel = grpc.insecure_channel(address, _CHANNEL_OPTIONS)
        else:
            credentials = grpc.ssl_channel_credentials(ca_certificates)
            self.channel = grpc.secure_channel(address, credentials, _CHANNEL_OPTIONS)
        self._lock = lock
        self._reference_count = 1

    def add_reference(self) -> None:
        with self._lock:
            self._reference_count += 1

    def release_reference(self) -> None:
        with self._lock:
            self._reference_count -= 1
            if self._reference_count == 0:
                self.start_closing()

    def start_closing(self) -> None:
        """gRPC ends no call while a write to its socket is blocked, so closing a channel can take for ever."""

        def close_channel() -> None:
            self.channel.close()
            self.closed.set()

        self.is_closing = True
        # No thread can start while the interpreter exits.
        with suppress(RuntimeError):
            start_thread("close", close_channel)


class ClusterIdentity:
    """Binds a client to the first cluster that answers, and to the newest epoch and position that it has seen."""

    def __init__(self, lock: threading.RLock, min_epoch: int) -> None:
        self.cluster_uid = 0
        self.restore_revision = 0
        self._recovery_epoch = min_epoch
        self._position = "0.0.0"
        self._epoch_and_revision = (0, 0)
        self._lock = lock

    def copy_with_lock(self, lock: threading.RLock) -> "ClusterIdentity":
        identity = copy(self)
        identity._lock = lock
        return identity

    def create_history_headers(self) -> list[tuple[str, str]]:
        """Return the headers by which a node that lacks what this client has seen refuses a call."""
        with self._lock:
            headers = [(_POSITION_HEADER, self._position)]
            if self._recovery_epoch > self._epoch_and_revision[0]:
                headers.append(("factd-min-epoch", f"{self._recovery_epoch:d}"))
            return headers

    def advance_position(self, position: str | None) -> None:
        """A node reports its position only if its history continues from that of the call."""
        if position and position != self._position:
            epoch, revision, _ = map(int, position.split("."))
            with self._lock:
                if (epoch, revision) > self._epoch_and_revision:
                    self._position, self._epoch_and_revision = position, (epoch, revision)

    def check_cluster_uid(self, address: str, cluster_uid: int, restore_revision: int) -> None:
        with self._lock:
            self.cluster_uid = self.cluster_uid or cluster_uid
            if cluster_uid == self.cluster_uid:
                self.restore_revision = max(self.restore_revision, restore_revision)
        if cluster_uid != self.cluster_uid:
            raise create_unavailable(
                f"{address}: the node has cluster uid {cluster_uid}, and the client was connected to another cluster"
            )

    def check_response(self, address: str, call: grpc.Call, topology: Topology | None = None) -> None:
        """Raise RetryableError if the response that `call` has just received is from an older epoch.

        Pass the response if it is a `topology`. A node checks the cluster uid of all other calls itself.
        """
        headers = dict(call.initial_metadata() or ())
        epoch = int(headers.get(_EPOCH_HEADER, 0))
        # A node below the minimum epoch must not bind the client to its cluster.
        if topology is not None and (self.cluster_uid or epoch >= self._recovery_epoch):
            self.check_cluster_uid(address, topology.cluster_uid, topology.restore_revision)
        with self._lock:
            self._recovery_epoch = max(self._recovery_epoch, epoch)
        if error := self._find_epoch_error(address, epoch):
            raise error
        self.advance_position(headers.get(_POSITION_HEADER))

    def convert_error(self, address: str, rpc_error: grpc.RpcError, *, is_unary: bool) -> FactdError:
        error = convert_rpc_error(address, rpc_error)
        code = rpc_error.code()
        if (epoch := _read_epoch(rpc_error.trailing_metadata())) is not None:
            # A starting node's own reason says more than its epoch.
            return error if code == grpc.StatusCode.UNAVAILABLE else self._find_epoch_error(address, epoch) or error
        # The status comes from gRPC or a proxy. gRPC reports RESOURCE_EXHAUSTED for calls that were applied too,
        # and a proxy without a backend may answer HTTP 404, which is UNIMPLEMENTED.
        if (is_unary and code == grpc.StatusCode.RESOURCE_EXHAUSTED) or (
            self.cluster_uid and code == grpc.StatusCode.UNIMPLEMENTED
        ):
            return create_unavailable(str(error))
        return error

    def _find_epoch_error(self, address: str, epoch: int) -> FactdError | None:
        if epoch >= self._recovery_epoch:
            return None
        return create_unavailable(
            f"{address}: the node has recovery epoch {epoch}, and the client has seen {self._recovery_epoch}"
            " or has it as its minimum: the node is catching up, or a recovery or restore has dropped it"
        )


def _read_epoch(metadata: tuple[tuple[str, str], ...] | None) -> int | None:
    return next((int(value) for key, value in metadata or () if key == _EPOCH_HEADER), None)
