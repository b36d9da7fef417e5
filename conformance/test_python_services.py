"""Signals reach a main thread that waits for a worker or a consumer."""

import gc
import itertools
import signal
import threading
import weakref

import pytest
from factd import Client, ClientOptions, Function, Worker
from fakes import FakeNode
from harness import TIMEOUT_S, wait_until
from test_python_close import run_with_handler


def test_wait_handles_a_signal_that_another_thread_has_received(node: FakeNode) -> None:
    is_interrupted = threading.Event()
    with Client(node.address) as client:
        consumer = client.consume("name", lambda _: None)

        def receive_signal() -> None:
            wait_until(lambda: consumer._termination.event._waiters)
            signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
            if not is_interrupted.wait(TIMEOUT_S):
                consumer.close()

        previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
        try:
            threading.Thread(target=receive_signal).start()
            with pytest.raises(KeyboardInterrupt):
                consumer.wait_for_termination()
        finally:
            is_interrupted.set()
            signal.signal(signal.SIGUSR1, previous_handler)
        assert not consumer.wait_for_termination(0)


@pytest.mark.parametrize("kind", ["consumer", "worker"])
def test_signal_handler_may_close_at_any_point_of_a_close(node: FakeNode, kind: str) -> None:
    functions = [Function("name", lambda _: b"")]
    # The alarm ends a deadlock.
    previous_handler = signal.signal(signal.SIGALRM, lambda *_: pytest.fail("close is blocked"))
    signal.alarm(TIMEOUT_S)
    try:
        client = Client(ClientOptions(node.address, timeout_s=1000))
        for event_index in itertools.count():
            service = client.consume("name", lambda _: None) if kind == "consumer" else Worker(functions, node.address)
            if not run_with_handler(service.close, service.close, event_index):
                break
        client.close()
    finally:
        signal.alarm(0)
        signal.signal(signal.SIGALRM, previous_handler)


@pytest.mark.parametrize("kind", ["consumer", "publisher"])
def test_client_retains_no_closed_child(node: FakeNode, kind: str) -> None:
    with Client(node.address) as client:
        lock_count = len(client._cluster.client_locks)
        child = client.consume("name", lambda _: None) if kind == "consumer" else client.create_publisher()
        child.close()
        reference = weakref.ref(child)
        del child

        def is_collected() -> bool:
            gc.collect()
            return reference() is None

        wait_until(is_collected)
        assert len(client._cluster.client_locks) == lock_count
