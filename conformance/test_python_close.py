"""A signal handler may close a client in the middle of a call on the same thread."""

import gc
import itertools
import signal
import subprocess
import sys
import threading
from types import FrameType
from typing import Any

import pytest
from factd import Client, ClientOptions, FactdError, PermanentError, Publisher
from factd._cluster import Attempt
from factd._signals import check_is_not_held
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


@pytest.mark.parametrize("target", ["client", "publisher"])
@pytest.mark.parametrize("call", ["publisher.publish('other', b'')", "client.put('other', b'')"])
def test_close_while_a_write_is_registered_flushes_the_publisher(node: FakeNode, target: str, call: str) -> None:
    program = PROGRAM.format(target=target, call=call)
    subprocess.run([sys.executable, "-c", program, node.address], check=True, timeout=TIMEOUT_S)
    assert {write.changes[0].put.value for write in node.writes} == {b"accepted"}


def test_interrupt_at_any_call_of_publish_leaves_no_lock_held(node: FakeNode) -> None:
    """Python runs a signal handler when a function starts, and when a built-in one returns."""
    for event_index in itertools.count():
        with Client(node.address) as client:
            is_interrupted = interrupt_publish(client.create_publisher(), event_index)
            check_is_not_held(*client._cluster.client_locks)
        if not is_interrupted:
            return


def interrupt_publish(publisher: Publisher, event_index: int) -> bool:
    wait_until(lambda: vars(publisher._sender._condition)["_waiters"])
    indexes = itertools.count()

    def raise_interrupt(frame: FrameType, event: str, argument: object) -> None:
        is_in_sdk = frame.f_globals.get("__name__", "").startswith(("factd", "threading"))
        if is_in_sdk and event in ("call", "c_return") and next(indexes) == event_index:
            raise KeyboardInterrupt

    # The interpreter would ignore an interrupt in a finalizer.
    gc.disable()
    try:
        sys.setprofile(raise_interrupt)
        publisher.publish("key", b"")
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
        gc.enable()
    return False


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
