"""A handler that only returns a coroutine or a generator has not processed its batch."""

from collections.abc import Callable, Iterator

import pytest
from factd import Client, NoticeBatch
from fakes import FakeNode
from harness import TIMEOUT_S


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
        stream = node.take_consumer_stream()
        stream.send_notices(1)
        with pytest.raises(TypeError, match="cannot be async"):
            consumer.wait_for_termination(TIMEOUT_S)
    assert stream.acknowledged_versions == []
