"""A signal handler may close a client in the middle of a call on the same thread."""

import gc
import itertools
import math
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import Any
from unittest.mock import MagicMock

import pytest
from factd import Client, ClientOptions, FactdError, Function, PermanentError, Worker
from factd._cluster import Attempt
from factd._signals import check_is_not_held, run_outside_main_thread
from factd._streams import StreamSet
from fakes import FakeNode
from harness import TIMEOUT_S, wait_until

# The sender cannot run between the first value and the signal, so closing has to flush that value.
PROGRAM = """
import signal, sys, factd
from unittest.mock import patch

client = factd.Client(factd.ClientOptions(sys.argv[1], timeout_s=1000))
publisher = client.create_publisher()
signal.signal(signal.SIGTERM, lambda *_: ({target}.close(), sys.exit()))
publisher._sender._next_send_time = float("inf")
publisher.publish("key", b"accepted")

def send_signal(*_):
    publisher._sender._next_send_time = 0
    signal.raise_signal(signal.SIGTERM)

with patch("factd._locks.KeyLocks.request_locks", send_signal):
    {call}
"""

SLOW_HANDLER_PROGRAM = """
import contextlib, signal, sys, time, factd

publisher = factd.Client(factd.ClientOptions(sys.argv[1], timeout_s=1)).create_publisher()
interval_s = factd.publisher._EXPIRY_CHECK_INTERVAL_S
signal.signal(signal.SIGALRM, lambda *_: time.sleep(interval_s))
publisher.publish("key", b"")
signal.setitimer(signal.ITIMER_REAL, interval_s / 2)
with contextlib.suppress(factd.FactdError):
    publisher.flush()
    sys.exit("flush succeeded without an acknowledgement")
"""


@pytest.mark.parametrize("target", ["client", "publisher"])
@pytest.mark.parametrize("call", ["publisher.publish('other', b'')", "client.put('other', b'')"])
def test_close_while_a_write_is_registered_flushes_the_publisher(node: FakeNode, target: str, call: str) -> None:
    program = PROGRAM.format(target=target, call=call)
    subprocess.run([sys.executable, "-c", program, node.address], check=True, timeout=TIMEOUT_S)
    assert {write.changes[0].put.value for write in node.writes} == {b"accepted"}


def raise_interrupt() -> None:
    raise KeyboardInterrupt


@pytest.mark.parametrize("operation", ["publish", "put_all", "compare_and_set", "define"])
def test_interrupt_at_any_call_of_a_change_leaves_no_lock_held(node: FakeNode, operation: str) -> None:
    def interrupt_change(client: Client, event_index: int) -> bool:
        publisher = client.create_publisher()
        wait_until(lambda: vars(publisher._sender._condition)["_waiters"])
        changes: dict[str, Callable[[], object]] = {
            "publish": lambda: publisher.publish("key", b""),
            "put_all": lambda: client.put_all({"key": b"", "other": b""}),
            "compare_and_set": lambda: client.compare_and_set("key", 0, b""),
            "define": lambda: client.define("key", "function"),
        }
        try:
            return run_with_handler(changes[operation], raise_interrupt, event_index)
        except KeyboardInterrupt:
            check_is_not_held(*client._cluster.client_locks)
            publisher.flush()
            wait_until(lambda: not any(client._writer.locks._queues.values()))
            wait_until(lambda: not client._writer._atomic_sequences_by_key)
            return True

    for event_index in itertools.count():
        with Client(node.address) as client:
            if operation != "publish":
                client.get("key")
            if not interrupt_change(client, event_index):
                check_is_not_held(*client._cluster.client_locks)
                return


def test_interrupt_at_any_point_of_a_flush_reaches_the_caller(node: FakeNode, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("factd.publisher._EXPIRY_CHECK_INTERVAL_S", 0.001)
    node.holds_writes = True
    with Client(ClientOptions(node.address, timeout_s=1000)) as client:
        publisher = client.create_publisher()
        publisher.publish("key", b"")
        try:
            # An interrupt can leave state that shifts the events of the next flush, so each index repeats.
            for event_index, _ in itertools.product(range(100), range(3)):
                with pytest.raises(KeyboardInterrupt):
                    run_with_handler(publisher.flush, raise_interrupt, event_index)
        finally:
            node.release_writes()


def test_flush_times_out_after_a_signal_handler_has_outlasted_its_poll_interval() -> None:
    """The server is silent, because any response would wake the flush."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
        subprocess.run([sys.executable, "-c", SLOW_HANDLER_PROGRAM, address], check=True, timeout=TIMEOUT_S)


@pytest.mark.parametrize("operation", ["wait_for_termination", "wait_before_retry", "close_cluster", "close_streams"])
def test_interrupt_at_any_point_of_a_wait_reaches_the_caller(
    node: FakeNode, monkeypatch: pytest.MonkeyPatch, operation: str
) -> None:
    monkeypatch.setattr("factd._cluster._CLOSE_TIMEOUT_S", 0.01)
    monkeypatch.setattr("factd._streams._CLOSE_TIMEOUT_S", 0.01)

    def interrupt_wait(event_index: int) -> bool:
        client = Client(node.address)
        consumer = client.consume("name", lambda _: None)
        wait_until(lambda: consumer._streams._streams)
        waits: dict[str, Callable[[], object]] = {
            "wait_for_termination": lambda: consumer.wait_for_termination(0.001),
            "wait_before_retry": lambda: client._cluster.wait_before_retry(0, math.inf),
            "close_cluster": client._cluster.close,
            "close_streams": consumer._streams.close,
        }
        is_interrupted = True
        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            # No connection or stream ends, so closing waits until its timeout.
            patch.setattr("factd._connection.Connection.start_closing", lambda _: None)
            patch.setattr("factd._streams.Stream.finish_requests", lambda _: None)
            patch.setattr("factd._streams.Stream.cancel", lambda _: None)
            is_interrupted = run_with_handler(waits[operation], raise_interrupt, event_index)
        client.close()
        return is_interrupted

    for event_index in itertools.count():
        if not interrupt_wait(event_index):
            return


def test_registered_write_is_sent_while_a_signal_handler_runs(node: FakeNode) -> None:
    """A handler that closes the client waits for published values, which may follow that write."""
    with Client(node.address) as client:

        def wait_for_registered_write() -> None:
            sequence = client._writer._last_sequence
            wait_until(lambda: any(write.id.sequence == sequence for write in node.writes))

        client.put("key", b"")
        for event_index in itertools.count():
            if not run_with_handler(lambda: client.put("key", b""), wait_for_registered_write, event_index):
                return


def run_with_handler(function: Callable[[], object], handler: Callable[[], None], event_index: int) -> bool:
    """Run `handler` like a signal handler, and return whether `function` has reached `event_index`.

    Python runs a signal handler when a function starts, and when a built-in one returns.
    """
    indexes = itertools.count()

    def handle_event(frame: FrameType, event: str, argument: object) -> None:
        is_in_sdk = frame.f_globals.get("__name__", "").startswith(("factd", "threading"))
        if is_in_sdk and event in ("call", "c_return") and next(indexes) == event_index:
            handler()

    # The interpreter would ignore an interrupt in a finalizer.
    gc.disable()
    try:
        sys.setprofile(handle_event)
        function()
    finally:
        sys.setprofile(None)
        gc.enable()
    return next(indexes) > event_index


def test_main_thread_runs_no_grpc_code_during_a_call(node: FakeNode) -> None:
    """An exception from a signal handler could leave one of gRPC's locks held, or be ignored in a finalizer."""
    module_names = set()
    with Client(node.address) as client:
        gc.disable()
        try:
            sys.setprofile(lambda frame, *_: module_names.add(frame.f_globals.get("__name__", "")))
            client.put("key", b"")
            client.get("key")
        finally:
            sys.setprofile(None)
            gc.enable()
    assert "factd._calls" in module_names
    assert not [name for name in module_names if name.startswith("grpc")]


def test_interrupted_call_ends_its_attempt(node: FakeNode, monkeypatch: pytest.MonkeyPatch) -> None:
    node.holds_writes = True
    attempts: list[Attempt[Any]] = []

    def interrupt_write() -> None:
        wait_until(lambda: node.writes)
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)

    with Client(ClientOptions(node.address, timeout_s=1000)) as client:
        start_call = client._cluster.start_call

        def record_attempt(route: str, method: str, *arguments: Any) -> Attempt[Any]:
            attempt = start_call(route, method, *arguments)
            if method == "Write":
                attempts.append(attempt)
            return attempt

        monkeypatch.setattr(client._cluster, "start_call", record_attempt)
        previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
        try:
            threading.Thread(target=interrupt_write).start()
            with pytest.raises(KeyboardInterrupt):
                client.put("key", b"")
        finally:
            signal.signal(signal.SIGUSR1, previous_handler)
        client.get("key")
        wait_until(lambda: attempts and attempts[-1].wait_for_end())
        assert len(attempts) == 1


def count_call_threads() -> int:
    gc.collect()
    return sum(thread.name == "factd-call" for thread in threading.enumerate())


def test_interrupt_at_any_point_of_a_call_leaks_no_thread() -> None:
    def run_call() -> None:
        run_outside_main_thread(lambda: None, TIMEOUT_S)

    for event_index in itertools.count():
        run_call()
        with suppress(KeyboardInterrupt):
            if not run_with_handler(run_call, raise_interrupt, event_index):
                break

    wait_until(lambda: count_call_threads() == 1)


def test_threads_of_interrupted_calls_end_with_those_calls() -> None:
    may_finish = threading.Event()

    def interrupt_caller() -> None:
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)
        may_finish.wait()

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        for _ in range(5):
            with pytest.raises(KeyboardInterrupt):
                run_outside_main_thread(interrupt_caller, 0.01)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
        may_finish.set()

    wait_until(lambda: count_call_threads() == 1)


def test_close_while_a_call_starts_fails_that_call(node: FakeNode, monkeypatch: pytest.MonkeyPatch) -> None:
    node.holds_writes = True
    client = Client(node.address)

    def close_client(*_: object) -> list[tuple[str, str]]:
        client.close()
        return []

    monkeypatch.setattr(client._cluster, "_create_headers", close_client)
    with pytest.raises(FactdError, match="the client is closed"):
        client.put("key", b"")


def test_flush_while_a_write_is_registered_is_refused(node: FakeNode, monkeypatch: pytest.MonkeyPatch) -> None:
    with Client(node.address) as client:
        publisher = client.create_publisher()
        monkeypatch.setattr(client._writer.locks, "request_locks", lambda *_: publisher.flush())
        with pytest.raises(PermanentError, match="may only close"):
            publisher.publish("key", b"")


@pytest.mark.parametrize("operation", ["publish", "flush", "close"])
def test_interrupt_before_a_with_block_leaves_no_lock_held(
    node: FakeNode, monkeypatch: pytest.MonkeyPatch, operation: str
) -> None:
    """Python 3.14 runs signal handlers at that point."""
    with Client(node.address) as client, monkeypatch.context() as patch:
        publisher = client.create_publisher()
        lock = client._writer._lock

        def acquire_and_interrupt(*_: object) -> None:
            lock.acquire()
            raise KeyboardInterrupt

        method_name = {"publish": "add_value", "flush": "flush", "close": "refuse_values"}[operation]
        patch.setattr(publisher._sender, method_name, acquire_and_interrupt)
        arguments = ("key", b"") if operation == "publish" else ()
        with pytest.raises(KeyboardInterrupt):
            getattr(publisher, operation)(*arguments)
        with pytest.raises(RuntimeError, match="un-acquired"):
            lock.release()


def test_client_reports_the_values_that_an_interrupted_close_has_discarded(
    node: FakeNode, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = Client(node.address)
    publisher = client.create_publisher()
    publisher._sender._next_send_time = math.inf
    publisher.publish("key", b"")
    with monkeypatch.context() as patch:
        patch.setattr(publisher._sender, "flush", lambda _start_sequence: raise_interrupt())
        with pytest.raises(KeyboardInterrupt):
            publisher.close()
    with pytest.raises(PermanentError, match="the publisher is closed"):
        client.close()


def test_main_thread_takes_no_lock_of_threading_during_a_call(monkeypatch: pytest.MonkeyPatch) -> None:
    callers = []
    start_thread = threading.Thread.start

    def record_caller(thread: threading.Thread) -> None:
        callers.append(threading.current_thread())
        start_thread(thread)

    monkeypatch.setattr("factd._signals._idle_threads_by_pid", {})
    monkeypatch.setattr(threading.Thread, "start", record_caller)
    run_outside_main_thread(lambda: None, TIMEOUT_S)
    assert threading.main_thread() not in callers


def test_main_thread_starts_no_thread_from_connecting_to_closing(
    node: FakeNode, monkeypatch: pytest.MonkeyPatch
) -> None:
    callers = []
    start_thread = threading.Thread.start

    def record_caller(thread: threading.Thread) -> None:
        callers.append(threading.current_thread())
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", record_caller)
    with Client(node.address) as client:
        client.create_publisher()
        client.consume("subscription", lambda _: None)
        Worker([Function("function", lambda _: b"")], node.address).close()
    assert callers
    assert threading.main_thread() not in callers


def test_main_thread_does_not_take_the_lock_of_the_streams_that_it_closes() -> None:
    """The lock has no owner, so nothing could release it after an interrupt."""
    callers = []
    streams: Any = StreamSet.__new__(StreamSet)
    streams._closed, streams._lock, streams._streams = MagicMock(), MagicMock(), {}
    streams._lock.__enter__.side_effect = lambda: callers.append(threading.current_thread())

    streams.close()

    assert len(callers) == 1
    assert threading.main_thread() not in callers
