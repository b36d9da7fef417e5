"""The Python client returns to its first node. The Java SDK ranks its nodes for each call."""

import itertools
from contextlib import ExitStack, closing

import pytest
from factd import Client
from factd._failback import Failback
from fakes import FakeNode
from harness import wait_until


@pytest.mark.parametrize("token_prefix", ["", "key"])
def test_client_returns_to_its_first_node(stack: ExitStack, node: FakeNode, token_prefix: str) -> None:
    node.token_prefix = token_prefix
    second_node = stack.enter_context(closing(FakeNode(1)))
    second_node.value = b"second"
    for member in (node, second_node):
        member.set_members(node.address, second_node.address)
    client = stack.enter_context(Client(node.address))
    node.is_partitioned = True
    assert client.get("key").value == b"second"

    node.is_partitioned = False

    wait_until(lambda: client.get("key").value == node.value)


def count_probes_until_return(failback: Failback) -> int:
    return next(count for count in itertools.count(1) if failback.record_probe(is_healthy=True))


def test_failure_restarts_the_count_and_flapping_doubles_it() -> None:
    failback = Failback("node:1")
    for is_healthy in (True, True, False):
        assert not failback.record_probe(is_healthy=is_healthy)
    assert [count_probes_until_return(failback) for _ in range(3)] == [5, 10, 20]
