"""Bidirectional streams that reconnect, through another node if their own is unreachable."""

import itertools
import logging
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from queue import SimpleQueue
from typing import Protocol

import grpc
from google.protobuf.message import Message

from factd._calls import fetch_topology
from factd._cluster import PROBE_TIMEOUT_S, Cluster
from factd._connection import Connection
from factd._event import SignalSafeEvent
from factd._receipts import Receipts
from factd._signals import run_outside_main_thread, start_thread
from factd._watchdog import MIN_TIMEOUT_TICK_COUNT, TICK_S, Watchdog
from factd.errors import FactdError, PermanentError, RetryableError, create_unavailable
from factd.v1.common_pb2 import StreamPosition
from factd.v1.evidence_pb2 import WriteRequests
from factd.v1.notices_pb2 import ConsumeRequest
from factd.v1.work_pb2 import WorkRequest

LOGGER = logging.getLogger("factd")

_RECONNECT_DELAY_S = 0.1
_DIRECT_ROUTE_CHECK_INTERVAL_S = 10
_CLOSE_TIMEOUT_S = 1
_STREAM_PROBE_TICK_COUNT = 10
_PROBES: dict[str, Message] = {
    "Consume": ConsumeRequest(is_probe=True),
    "StreamWrites": WriteRequests(is_probe=True),
    "Work": WorkRequest(is_probe=True),
}


class RateLimitedLog:
    """Logs at most one warning in each interval."""

    def __init__(self, interval_s: float, initial_delay_s: float = 0) -> None:
        self._interval_s = interval_s
        self._next_time = time.monotonic() + initial_delay_s

    def log_warning(self, message: str, error: BaseException | None = None) -> None:
        if time.monotonic() >= self._next_time:
            self._next_time = time.monotonic() + self._interval_s
            LOGGER.warning(message, exc_info=error)


class StreamListener(Protocol):
    """The calls for one stream come in order, one at a time."""

    def on_open(self, stream: "Stream") -> None: ...

    def on_response(self, stream: "Stream", payload: bytes) -> None: ...

    def on_end(self, stream: "Stream") -> None: ...

    def on_permanent_error(self, error: PermanentError) -> None: ...


class _Successor:
    """A call that continues a stream when its current call has ended with the status OK."""

    def __init__(
        self,
        start_call: Callable[[Iterator[bytes]], tuple[Connection, grpc.Call]],
        resume_request: Message,
        requests: SimpleQueue[bytes | None],
    ) -> None:
        activations: SimpleQueue[bool] = SimpleQueue()

        def generate_requests() -> Iterator[bytes]:
            yield resume_request.SerializeToString()
            if activations.get():
                yield from iter(requests.get, None)

        self._activations = activations
        connection, self.call = start_call(generate_requests())
        # The stream has a reference to the same connection.
        connection.release_reference()

    def activate(self) -> None:
        self._activations.put(True)

    def cancel(self) -> None:
        self.call.cancel()
        self._activations.put(False)


class Stream:
    """One gRPC stream, with a thread that reads it."""

    def __init__(
        self, cluster: Cluster, address: str, node_id: int | None, method: str, listener: StreamListener
    ) -> None:
        self.address = address
        self.ended = SignalSafeEvent()
        self.response_count = 0
        # While this event is clear, flow control pauses the node. A listener may replace it in on_open.
        self.has_room = threading.Event()
        self.has_room.set()
        self.receipts = Receipts()
        # A listener sets it to move the stream to a new call, which starts with this request.
        self.resume_request: Message | None = None
        self._successor: _Successor | None = None
        self._is_move_accepted = False
        self._is_move_refused = False
        self._probe = _PROBES[method].SerializeToString()
        self._identity = cluster.identity
        self._listener = listener
        # Guards the calls of the listener.
        self._lock = threading.Lock()
        self._requests: SimpleQueue[bytes | None] = SimpleQueue()
        self.connection, self._call = cluster.start_stream(address, method, iter(self._requests.get, None), node_id)
        self._start_call = partial(cluster.start_stream, self.connection, method, node_id=node_id)
        listener.on_open(self)
        start_thread("stream", self._read_responses)

    def send_request(self, request: Message) -> None:
        payload = request.SerializeToString()
        self._requests.put(payload)
        self.receipts.sent_offset += len(payload)

    def send_probe(self) -> None:
        self.receipts.record_probe()
        self._requests.put(self._probe)

    def has_queued_requests(self) -> bool:
        """Return whether gRPC, which sends one request at a time, has yet to take some."""
        return not self._requests.empty()

    def finish_requests(self) -> None:
        self._requests.put(None)

    def move_if_requested(self) -> None:
        """Send `resume_request` on a new call, unless a move is in progress or the node supports none."""
        if self.resume_request is None:
            return
        with self._lock:
            if self._successor and not self._is_move_accepted and self._successor.call.done():
                self._is_move_refused = self._successor.call.code() != grpc.StatusCode.UNAVAILABLE
                self._successor.cancel()
                self._successor = None
            if not (self._successor or self._is_move_accepted or self._is_move_refused or self.ended.is_set()):
                self._successor = _Successor(self._start_call, self.resume_request, self._requests)
                self.resume_request = None

    def drain_current_call(self) -> None:
        """Call it in on_response when the node has accepted `resume_request`. Later requests go to the new call."""
        self._is_move_accepted = True
        self.finish_requests()

    def cancel(self) -> None:
        self._call.cancel()

    def close(self) -> None:
        """End the stream without waiting for gRPC, which a blocked socket can delay for ever."""
        self.cancel()
        self.finish_requests()
        with self._lock:
            # A move may have replaced the call meanwhile.
            self.cancel()
            if self._successor:
                self._successor.cancel()
            if not self.ended.is_set():
                self._listener.on_end(self)
                self.ended.set()

    def _wait_for_room(self) -> bool:
        while not self.ended.is_set():
            if self.has_room.wait(TICK_S):
                return True
        return False

    def _read_response(self) -> bytes | None:
        """Return None at the end of the stream. The status OK proves that no message of a call was lost."""
        while (payload := next(self._call, None)) is None:
            with self._lock:
                if not (self._successor and self._is_move_accepted):
                    return None
                self._successor.activate()
                self._call, self._successor, self._is_move_accepted = self._successor.call, None, False
        return bytes(payload)

    def _read_responses(self) -> None:
        try:
            while self._wait_for_room() and (payload := self._read_response()) is not None:
                self._identity.check_response(self.address, self._call)
                self._identity.advance_position(StreamPosition.FromString(payload).position)
                self.response_count += 1
                if not payload:
                    self.receipts.record_probe_response()
                with self._lock:
                    if not self.ended.is_set():
                        self._listener.on_response(self, payload)
        except grpc.RpcError as rpc_error:
            error = self._identity.convert_error(self.address, rpc_error, is_unary=False)
            if isinstance(error, PermanentError):
                self._listener.on_permanent_error(error)
        except RetryableError as error:
            LOGGER.debug("reopening a stream: %s", error)
        finally:
            self.close()


class StreamSet:
    """Keeps one stream open to every node, or to any one node."""

    def __init__(self, cluster: Cluster, method: str, listener: StreamListener, *, to_every_node: bool) -> None:
        self._cluster = cluster
        self._method = method
        self._listener = listener
        self._lock = threading.Lock()
        self._closed = SignalSafeEvent()
        self._streams: dict[int | None, Stream] = {}
        self._node_threads: dict[int, threading.Thread] = {}
        self._timeout_tick_counts: dict[int | None, int] = {}
        self._rotations: defaultdict[int, Iterator[int]] = defaultdict(itertools.count)
        self._start_loop(self._follow_membership if to_every_node else lambda: self._run_stream(None))

    def close(self) -> None:
        """Deliver the queued requests, and end the streams."""
        self._closed.set()
        run_outside_main_thread(self._end_streams, TICK_S)

    def _end_streams(self) -> None:
        # No stream opens after this block.
        with self._lock:
            streams = self._streams
        for stream in streams.values():
            stream.finish_requests()
        deadline = time.monotonic() + _CLOSE_TIMEOUT_S
        for stream in streams.values():
            stream.ended.wait(deadline - time.monotonic())
            stream.cancel()

    def _start_loop(self, step: Callable[[], bool]) -> threading.Thread:
        """Repeat `step` on a new thread until it returns False."""

        def repeat_step() -> None:
            log = None
            while not self._closed.is_set():
                try:
                    if not step():
                        return
                    log = None
                except PermanentError as error:
                    self._listener.on_permanent_error(error)
                    return
                except RetryableError as error:
                    log = log or RateLimitedLog(interval_s=60, initial_delay_s=5)
                    log.log_warning(f"cannot open a {self._method} stream; retrying: {error}")
                self._closed.wait(_RECONNECT_DELAY_S)

        return start_thread("connect", repeat_step)

    def _follow_membership(self) -> bool:
        fetch_topology(self._cluster, time.monotonic() + 2 * PROBE_TIMEOUT_S)
        for node in self._cluster.topology.nodes:
            thread = self._node_threads.get(node.id)
            if thread is None or not thread.is_alive():
                self._node_threads[node.id] = self._start_loop(partial(self._run_stream, node.id))
        return not self._closed.wait(1)

    def _run_stream(self, node_id: int | None) -> bool:
        """Open one stream, and wait for its end. Return False if no further stream is needed."""
        direct_address = self._find_address(node_id)
        if direct_address is None:
            return False
        address = self._choose_route(direct_address, node_id)
        with self._lock:
            if self._closed.is_set():
                return False
            stream = self._streams[node_id] = Stream(self._cluster, address, node_id, self._method, self._listener)
        timeout_tick_count = self._timeout_tick_counts.pop(node_id, MIN_TIMEOUT_TICK_COUNT)
        watchdog = Watchdog(self._cluster, stream.connection, node_id, timeout_tick_count)
        # The next attempt reports an error that persists.
        with suppress(FactdError), closing(stream), closing(watchdog):
            self._watch_stream(stream, watchdog, node_id, direct_address)
        stream.connection.release_reference()
        if watchdog.timeout_tick_count > timeout_tick_count:
            self._timeout_tick_counts[node_id] = watchdog.timeout_tick_count
        return True

    def _find_address(self, node_id: int | None) -> str | None:
        if node_id is None:
            return self._cluster.get_preferred_address()
        return next((node.client_address for node in self._cluster.topology.nodes if node.id == node_id), None)

    def _choose_next_address(self, node_id: int) -> str:
        addresses = sorted(self._cluster.list_addresses())
        return addresses[next(self._rotations[node_id]) % len(addresses)]

    def _choose_route(self, direct_address: str, node_id: int | None) -> str:
        if node_id is None:
            try:
                self._cluster.probe_node(direct_address)
            except RetryableError:
                self._cluster.demote_address(direct_address)
                raise
            return direct_address
        if self._is_reachable(direct_address, node_id):
            return direct_address
        # The preferred node may be cut off from the target, so the others take turns as a second relay.
        with suppress(RetryableError):
            return self._probe_relay(self._cluster.get_preferred_address(), node_id)
        return self._probe_relay(self._choose_next_address(node_id), node_id)

    def _probe_relay(self, address: str, node_id: int) -> str:
        try:
            self._cluster.probe_node(address, node_id)
        except FactdError as error:
            # A relay is not at fault if its target is down. _follow_membership demotes a dead one.
            self._cluster.reconnect_load_balancer(address)
            # One node may lack a new token. _follow_membership reports a rejection by the preferred node.
            raise create_unavailable(str(error)) from error
        return address

    def _is_reachable(self, address: str, node_id: int | None) -> bool:
        try:
            self._cluster.probe_node(address, node_id)
        except FactdError:
            self._cluster.demote_address(address)
            return False
        return True

    def _watch_stream(self, stream: Stream, watchdog: Watchdog, node_id: int | None, direct_address: str) -> None:
        """Return when the stream has ended, or no longer needs its relay. Raise if its node is unresponsive."""
        response_count = silent_tick_count = 0
        route_check_time = time.monotonic() + _DIRECT_ROUTE_CHECK_INTERVAL_S
        while not stream.ended.wait(TICK_S):
            stream.move_if_requested()
            if stream.response_count != response_count or not stream.has_room.is_set():
                response_count, silent_tick_count = stream.response_count, 0
                watchdog.record_response()
            silent_tick_count += 1
            if silent_tick_count == _STREAM_PROBE_TICK_COUNT:
                stream.send_probe()
            watchdog.tick(is_response_due=silent_tick_count >= _STREAM_PROBE_TICK_COUNT)
            if stream.address != direct_address and time.monotonic() > route_check_time:
                if self._is_reachable(direct_address, node_id):
                    return
                route_check_time = time.monotonic() + _DIRECT_ROUTE_CHECK_INTERVAL_S
