"""Bidirectional streams that reconnect, through another node if their own is unreachable."""

import logging
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Protocol

import grpc
from google.protobuf.message import Message

from factd._cluster import PROBE_DELAY_S, PROBE_TIMEOUT_S, Cluster
from factd.errors import FactdError, PermanentError, RetryableError, convert_rpc_error

LOGGER = logging.getLogger("factd")

_RECONNECT_DELAY_S = 0.1
_DIRECT_ROUTE_CHECK_INTERVAL_S = 10
_CLOSE_TIMEOUT_S = 1


def start_thread(name: str, target: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(target=target, name=f"factd-{name}", daemon=True)
    thread.start()
    return thread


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
    """The calls for one stream come in order, on that stream's thread."""

    def on_open(self, stream: "Stream") -> None: ...

    def on_response(self, stream: "Stream", payload: bytes) -> None: ...

    def on_end(self, stream: "Stream") -> None: ...

    def on_permanent_error(self, error: PermanentError) -> None: ...


class Stream:
    """One gRPC stream, with a thread that reads it."""

    def __init__(
        self, cluster: Cluster, address: str, node_id: int | None, method: str, listener: StreamListener
    ) -> None:
        self.address = address
        self.ended = threading.Event()
        self.response_count = 0
        self._listener = listener
        self._requests: SimpleQueue[bytes | None] = SimpleQueue()
        self._call = cluster.start_stream(address, method, iter(self._requests.get, None), node_id)
        start_thread("stream", self._read_responses)

    def send_request(self, request: Message) -> None:
        self._requests.put(request.SerializeToString())

    def finish_requests(self) -> None:
        self._requests.put(None)

    def cancel(self) -> None:
        self._call.cancel()

    def _read_responses(self) -> None:
        try:
            self._listener.on_open(self)
            for payload in self._call:
                self.response_count += 1
                self._listener.on_response(self, payload)
        except grpc.RpcError as rpc_error:
            if isinstance(error := convert_rpc_error(self.address, rpc_error), PermanentError):
                self._listener.on_permanent_error(error)
        finally:
            self.finish_requests()
            self._listener.on_end(self)
            self.ended.set()


class StreamSet:
    """Keeps one stream open to every node, or to any one node."""

    def __init__(self, cluster: Cluster, method: str, listener: StreamListener, *, to_every_node: bool) -> None:
        self._cluster = cluster
        self._method = method
        self._listener = listener
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._streams: dict[int | None, Stream] = {}
        self._node_threads: dict[int, threading.Thread] = {}
        self._start_loop(self._follow_membership if to_every_node else lambda: self._run_stream(None))

    def close(self) -> None:
        """Deliver the queued requests, and end the streams."""
        with self._lock:
            self._closed.set()
        for stream in self._streams.values():
            stream.finish_requests()
        deadline = time.monotonic() + _CLOSE_TIMEOUT_S
        for stream in self._streams.values():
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
        topology = self._cluster.fetch_topology(time.monotonic() + 2 * PROBE_TIMEOUT_S)
        for node in topology.nodes:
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
        # The next attempt reports an error that persists.
        with suppress(FactdError):
            self._watch_stream(stream, node_id, direct_address)
        stream.cancel()
        stream.ended.wait()
        return True

    def _find_address(self, node_id: int | None) -> str | None:
        if node_id is None:
            return self._cluster.get_preferred_address()
        return next((node.client_address for node in self._cluster.topology.nodes if node.id == node_id), None)

    def _choose_route(self, direct_address: str, node_id: int | None) -> str:
        if node_id is not None and self._is_reachable(direct_address, node_id):
            return direct_address
        address = self._cluster.get_preferred_address()
        try:
            self._cluster.probe_node(address, node_id)
        except RetryableError:
            # A relay is not at fault if its target is down. _follow_membership demotes a dead one.
            if node_id is None:
                self._cluster.demote_address(address)
            raise
        return address

    def _is_reachable(self, address: str, node_id: int | None) -> bool:
        try:
            self._cluster.probe_node(address, node_id)
        except RetryableError:
            self._cluster.demote_address(address)
            return False
        return True

    def _watch_stream(self, stream: Stream, node_id: int | None, direct_address: str) -> None:
        """Return when the stream has ended, or no longer needs its relay. Raise if its node is unresponsive."""
        response_count = 0
        route_check_time = time.monotonic() + _DIRECT_ROUTE_CHECK_INTERVAL_S
        while not stream.ended.wait(PROBE_DELAY_S):
            if stream.response_count == response_count:
                self._cluster.check_liveness(stream.address, node_id)
            response_count = stream.response_count
            if stream.address != direct_address and time.monotonic() > route_check_time:
                if self._is_reachable(direct_address, node_id):
                    return
                route_check_time = time.monotonic() + _DIRECT_ROUTE_CHECK_INTERVAL_S
