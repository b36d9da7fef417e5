"""The JVM can resolve host names from a file, so this test runs only the Java SDK."""

import socket
from contextlib import ExitStack
from pathlib import Path

import pytest
from fakes import FakeNode
from harness import TIMEOUT_S, Driver, create_plaintext_environment


@pytest.mark.parametrize("host", ["factd.test", "factd_node"])
def test_host_name_with_a_silent_first_address_connects(
    stack: ExitStack, node: FakeNode, tmp_path: Path, host: str
) -> None:
    stack.enter_context(socket.create_server(("127.0.0.2", node.port)))
    (tmp_path / "hosts").write_text(f"127.0.0.2 {host}\n127.0.0.1 {host}\n")
    environment = create_plaintext_environment(f"{host}:{node.port}")
    sdk = Driver("java", environment | {"JAVA_TOOL_OPTIONS": f"-Djdk.net.hosts.file={tmp_path}/hosts"}, TIMEOUT_S)
    stack.callback(sdk.stop)
    assert sdk.call("get", "key") == "value"
