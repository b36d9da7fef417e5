"""No write is lost silently when a process forks or exits."""

import subprocess
import sys

import pytest
from fakes import FakeNode
from harness import TIMEOUT_S

PREAMBLE = """
import ctypes, multiprocessing, os, sys, factd, pytest

address = sys.argv[1]
client = factd.Client(address)

def run_in_child(function):
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join()
    assert child.exitcode == 0, child.exitcode

def run_in_child_without_hooks(function):
    if (pid := ctypes.PyDLL(None).fork()) == 0:
        function()
        os._exit(0)
    assert os.waitpid(pid, 0)[1] == 0

def assert_is_refused(function):
    with pytest.raises(factd.PermanentError, match="fork"):
        function()
"""


def run_program(node: FakeNode, *lines: str) -> str:
    """Return the standard error of a program that has succeeded."""
    arguments = [sys.executable, "-c", "\n".join([PREAMBLE, *lines]), node.address]
    result = subprocess.run(arguments, check=False, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    return result.stderr


def collect_written_keys(node: FakeNode) -> set[str]:
    return {write.changes[0].put.key for write in node.writes}


@pytest.mark.parametrize("preparation", ["pass", "client.get('key')", "client.consume('name', print); client.get('k')"])
@pytest.mark.parametrize("child_client", ["client", "factd.Client(address)"])
def test_parent_and_children_write_with_distinct_ids(node: FakeNode, preparation: str, child_client: str) -> None:
    run_program(
        node,
        preparation,
        f"run_in_child(lambda: {child_client}.put('first', b''))",
        f"run_in_child(lambda: {child_client}.put('second', b''))",
        "client.put('parent', b'')",
    )
    assert collect_written_keys(node) == {"first", "second", "parent"}
    assert len({write.id.client_id for write in node.writes}) == 3


def test_child_of_a_fork_in_c_writes_with_its_own_id_or_refuses(node: FakeNode) -> None:
    run_program(
        node,
        "run_in_child_without_hooks(lambda: client.put('child', b''))",
        "client.put('parent', b'')",
        "run_in_child_without_hooks(lambda: assert_is_refused(lambda: client.put('refused', b'')))",
    )
    assert collect_written_keys(node) == {"child", "parent"}
    assert len({write.id.client_id for write in node.writes}) == 2


def test_inherited_publisher_and_consumer_refuse_calls_and_continue_in_the_parent(node: FakeNode) -> None:
    run_program(
        node,
        "publisher, consumer = client.create_publisher(), client.consume('name', print)",
        "publisher.publish('before', b'')",
        "run_in_child(lambda: assert_is_refused(lambda: publisher.publish('child', b'')))",
        "run_in_child(lambda: [assert_is_refused(call) for call in (publisher.flush, consumer.wait_for_termination)])",
        "run_in_child(lambda: (publisher.close(), consumer.close(), client.close()))",
        "publisher.publish('after', b'')",
        "publisher.flush()",
    )
    assert collect_written_keys(node) == {"before", "after"}


def test_child_of_a_process_with_a_running_worker_refuses_to_connect(node: FakeNode) -> None:
    run_program(
        node,
        "import socket",
        "listener = socket.create_server(('127.0.0.1', 0))",
        "worker = factd.Worker([factd.Function('name', bytes)], f'127.0.0.1:{listener.getsockname()[1]}')",
        "run_in_child(lambda: (assert_is_refused(lambda: client.put('refused', b'')), worker.close()))",
        "listener.close()",
        "worker.close()",
        "run_in_child(lambda: client.put('accepted', b''))",
    )
    assert collect_written_keys(node) == {"accepted"}


@pytest.mark.parametrize("call", ["publish_value()", "run_in_child(publish_value)"])
def test_exit_flushes_a_publisher(node: FakeNode, call: str) -> None:
    run_program(node, "def publish_value(): client.create_publisher().publish('key', b'')", call)
    assert collect_written_keys(node) == {"key"}


def test_exit_reports_an_unacknowledged_value(node: FakeNode) -> None:
    node.holds_writes = True
    program = "factd.Client(factd.ClientOptions(address, timeout_s=0.5)).create_publisher().publish('key', b'')"
    assert "published values may be lost" in run_program(node, program)
