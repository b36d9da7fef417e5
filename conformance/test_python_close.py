"""A signal handler may close a client in the middle of a call on the same thread."""

import gc
import itertools
import subprocess
import sys
from types import FrameType

import pytest
from factd import Client, FactdError, PermanentError, Publisher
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
