"""The processes of a conformance test: a secured cluster, SDK drivers and a proxy."""

import itertools
import json
import os
import select
import socket
import socketserver
import subprocess
import sys
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
TIMEOUT_S = 60


def run_factd(*arguments: str | Path, environment: Mapping[str, str] | None = None) -> str:
    command = [ROOT / "bin/factd", *arguments]
    return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        time.sleep(0.02)


def create_plaintext_environment(endpoint: str) -> dict[str, str]:
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("FACTD_")}
    return inherited | {"FACTD_ENDPOINTS": endpoint}


class Cluster:
    """Three local nodes with TLS and tokens."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        output = run_factd("cluster", "start", "--secure", "--base-port", "0", "--directory", directory, "--json")
        self.endpoints: list[str] = json.loads(output)["endpoints"]
        self.environment = os.environ | {
            "FACTD_ENDPOINTS": self.endpoints[0],
            "FACTD_CA_FILE": str(directory / "credentials/ca.pem"),
            "FACTD_TOKEN_FILE": self.get_token_file("admin"),
        }

    def get_token_file(self, role: str) -> str:
        return str(self.directory / f"credentials/{role}.token")

    def signal_node(self, node_id: int, signal_number: int) -> None:
        os.kill(int((self.directory / f"node-{node_id}.pid").read_text()), signal_number)

    def stop(self) -> None:
        run_factd("cluster", "stop", "--directory", self.directory)


class DriverError(Exception):
    """An SDK call threw. The message starts with the name of the exception's class."""


class Driver:
    """A process that runs operations on one SDK."""

    def __init__(self, sdk: str, environment: Mapping[str, str], timeout_s: int) -> None:
        class_path = f"{ROOT}/system-tests/target/test-classes:{ROOT}/cli/target/lib/*"
        java_options = f"@{ROOT}/launcher/src/main/resources/dev/factd/launcher/common.options"
        commands = {
            "java": [
                f"{os.environ['JAVA_HOME']}/bin/java",
                java_options,
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                class_path,
                "dev.factd.systemtests.conformance.JavaDriver",
            ],
            "python": [sys.executable, str(ROOT / "conformance/python_driver.py")],
        }
        self.process = subprocess.Popen(
            [*commands[sdk], str(timeout_s)], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def call(self, operation: str, *arguments: object) -> Any:
        self.start_call(operation, *arguments)
        return self.read_result()

    def start_call(self, operation: str, *arguments: object) -> None:
        print(json.dumps([operation, *arguments]), file=self.process.stdin, flush=True)

    def read_result(self) -> Any:
        assert self.process.stdout
        assert select.select([self.process.stdout], [], [], 3 * TIMEOUT_S)[0], "the driver did not reply"
        reply = json.loads(self.process.stdout.readline())
        if "error" in reply:
            raise DriverError(reply["error"])
        return reply["result"]

    def stop(self) -> None:
        self.process.kill()
        self.process.communicate()


class SingleTargetProxy(socketserver.ThreadingTCPServer):
    """An HTTP CONNECT proxy on loopback that reaches one node, and refuses all others."""

    daemon_threads = True

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self._target = target
        self.refused_targets: set[str] = set()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with request.makefile("rb", buffering=0) as lines:
            header = list(itertools.takewhile(bytes.strip, lines))
        if not header:
            return
        if (target := header[0].split()[1].decode()) != self._target:
            self.refused_targets.add(target)
            request.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            return
        host, port = self._target.rsplit(":", 1)
        with suppress(OSError), socket.create_connection((host, int(port))) as upstream:
            request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            while data := (source := select.select([request, upstream], [], [])[0][0]).recv(1 << 16):
                (upstream if source is request else request).sendall(data)
