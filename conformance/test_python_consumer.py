"""The handlers that the Python consumer refuses, and the routes of its streams."""

import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing

import pytest
from factd import Client, ClientOptions, NoticeBatch
from fakes import FakeNode
from harness import TIMEOUT_S, wait_until


async def handle_asynchronously(batch: NoticeBatch) -> None:
    pass


def handle_lazily(batch: NoticeBatch) -> Iterator[None]:
    yield


def test_async_handler_is_refused(node: FakeNode) -> None:
    with Client(node.address) as client, pytest.raises(TypeError, match="cannot be async"):
        client.consume("name", handle_asynchronously)


@pytest.mark.parametrize("handler", [lambda batch: handle_asynchronously(batch), handle_lazily])
def test_deferred_batch_is_not_acknowledged(node: FakeNode, handler: Callable[[NoticeBatch], object]) -> None:
    with Client(node.address) as client, client.consume("name", handler) as consumer:
        node.outbox.send_notices(1)
        with pytest.raises(TypeError, match="cannot be async"):
            consumer.wait_for_termination(TIMEOUT_S)
    assert node.outbox.acknowledged_versions == []


def test_stream_takes_another_relay_if_the_preferred_node_does_not_reach_its_target(
    stack: ExitStack, node: FakeNode
) -> None:
    relay = stack.enter_context(closing(FakeNode(1)))
    relay.relayed_ids.add(2)
    closed_port = stack.enter_context(socket.socket())
    closed_port.bind(("127.0.0.1", 0))
    for member in (node, relay):
        member.set_members(node.address, relay.address, f"127.0.0.1:{closed_port.getsockname()[1]}")

    with Client(node.address) as client, client.consume("name", lambda batch: None):
        wait_until(lambda: 2 in relay.relayed_stream_ids)


def test_closed_consumer_keeps_no_queued_batch(node: FakeNode) -> None:
    may_return = threading.Event()
    for version in range(1, 11):
        node.outbox.send_notices(version)
    with Client(ClientOptions(node.address, timeout_s=TIMEOUT_S)) as client:

        def close_consumer(batch: NoticeBatch) -> None:
            may_return.wait()
            consumer.close()

        consumer = client.consume("name", close_consumer)
        wait_until(lambda: consumer._receiver.batches.qsize() >= 9)
        may_return.set()
        wait_until(lambda: consumer._thread is not None and not consumer._thread.is_alive())
        assert consumer._receiver.batches.empty()
