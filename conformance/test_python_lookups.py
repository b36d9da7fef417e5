"""Concurrent lookups of the Python client, and its independence of the wall clock."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from factd import Client, PermanentError
from factd._cluster import Cluster
from factd.v1.evidence_pb2 import WriteRequest, WriteResponse
from fakes import FakeNode
from harness import TIMEOUT_S, wait_until


def test_concurrent_lookups_share_calls_and_keep_their_own_results(stack: ExitStack, node: FakeNode) -> None:
    client = stack.enter_context(Client(node.address))
    client.get("key")
    keys = [f"key/{index}" if index % 50 else "" for index in range(500)]

    with ThreadPoolExecutor(32) as executor:
        futures = [executor.submit(client.lookup, key) for key in keys]

    for key, future in zip(keys, futures, strict=True):
        assert future.result().value == key.encode() if key else isinstance(future.exception(), PermanentError)
    assert max(node.lookup_key_counts) > 1


def test_backward_step_of_the_wall_clock_delays_no_wait(
    stack: ExitStack, node: FakeNode, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = stack.enter_context(closing(Cluster(node.address)))
    node.holds_writes = True
    attempt = stack.enter_context(
        closing(cluster.start_call(node.address, "Write", WriteRequest(), WriteResponse, TIMEOUT_S))
    )
    wait_until(lambda: node.writes)
    monkeypatch.setattr(time, "time", itertools.count(time.time(), -3600).__next__)

    assert not attempt.wait_for_end(0.2)
