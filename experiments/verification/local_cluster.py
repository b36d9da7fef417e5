"""Node processes on loopback ports, and the programs that run beside them."""

import contextlib
import json
import os
import shutil
import ssl
import subprocess
import urllib.request
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from checks import check, wait_until
from sdk import CHECKOUT, factd

HOST = "127.0.0.1"
JAVA = [
    os.environ["JAVA_HOME"] + "/bin/java",
    "--enable-native-access=ALL-UNNAMED",
    "--sun-misc-unsafe-memory-access=allow",
    "-Xmx500m",
    "-XX:TieredStopAtLevel=1",
]
ZONE_COUNT = 3
MAX_NODE_COUNT = 30
Process = subprocess.Popen[bytes]


@dataclass(frozen=True)
class ClusterOptions:
    base_port: int
    node_count: int
    server_flags: list[str]
    faults: list[str]
    is_secure: bool
    next_build: Path | None


class LocalCluster:
    """Uses three ports for each node from base_port. Connectors use those from base_port + 90.

    A node's zone is its id modulo ZONE_COUNT.
    """

    def __init__(self, directory: Path, options: ClusterOptions) -> None:
        self.directory = directory
        self.options = options
        self.base_port = options.base_port
        self.node_ids = list(range(options.node_count))
        self.server_flags = list(options.server_flags)
        self.release = CHECKOUT
        self.node_release: Path | None = None  # If set, it replaces release for nodes.
        self.fault_counts: Counter[str] = Counter()
        self.nodes: dict[int, Process] = {}
        self.cleanup = contextlib.ExitStack()
        self.endpoints = ",".join(map(self.get_endpoint, self.node_ids))
        self._environment = {name: value for name, value in os.environ.items() if not name.startswith("FACTD_")}
        self._environment["FACTD_ENDPOINTS"] = self.endpoints
        self._environment["FACTD_JAVA_OPTIONS"] = os.environ.get(
            "FACTD_JAVA_OPTIONS", "-Xmx600m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"
        )
        self.ca_file: Path | None = None
        self.token: str | None = None
        if options.is_secure:
            self.generate_certificates()
            self.ca_file, token_file = directory / "credentials/ca.pem", directory / "credentials/admin.token"
            self.token = token_file.read_text().strip()
            self._environment |= {"FACTD_CA_FILE": str(self.ca_file), "FACTD_TOKEN_FILE": str(token_file)}
        self._http_opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.ca_file)),
        )

    def generate_certificates(self) -> None:
        self.run_command("credentials", "generate", "--directory", "credentials", "--nodes", self.format_nodes_option())

    def list_zone_nodes(self, zone: int) -> list[int]:
        return [node_id for node_id in self.node_ids if node_id % ZONE_COUNT == zone]

    def get_endpoint(self, node_id: int) -> str:
        return f"{HOST}:{self.base_port + 3 * node_id}"

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / f"node-{node_id}"

    def format_nodes_option(self) -> str:
        return ",".join(
            f"{node_id}={self.get_address(node_id)}/zone{node_id % ZONE_COUNT}" for node_id in self.node_ids
        )

    def get_address(self, node_id: int) -> str:
        return f"{self.get_endpoint(node_id)}:{self.base_port + 3 * node_id + 1}"

    def create_client_options(self, node_id: int | None = None) -> Any:
        endpoints = self.endpoints if node_id is None else self.get_endpoint(node_id)
        return factd.ClientOptions(endpoints, timeout_s=90, ca_file=self.ca_file, token=self.token)

    def create_client(self, node_id: int | None = None) -> Any:
        return self.cleanup.enter_context(factd.Client(self.create_client_options(node_id)))

    def start_process(self, log_name: str, command: Iterable[object], **variables: str) -> Process:
        with open(self.directory / f"{log_name}.log", "ab") as log_file:
            process = subprocess.Popen(
                list(map(str, command)),
                cwd=self.directory,
                env=self._environment | variables,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
            )
        self.cleanup.callback(kill_process, process)
        return process

    def start_command(self, log_name: str, *arguments: object) -> Process:
        return self.start_process(log_name, [self.release / "bin/factd", *arguments])

    def start_java(self, class_name: str, *arguments: object, classpath: str = "") -> Process:
        source_file = Path(__file__).resolve().with_name(f"{class_name}.java")
        classpath = classpath or f"{self.release}/cli/target/lib/*:{self.release}/lib/*"
        return self.start_process(class_name, [*JAVA, "-cp", classpath, source_file, *arguments])

    def run_command(self, *arguments: object, must_succeed: bool = True) -> str:
        command = list(map(str, [self.release / "bin/factd", *arguments]))
        result = subprocess.run(command, cwd=self.directory, env=self._environment, capture_output=True, text=True)
        check(result.returncode == 0 or not must_succeed, f"{arguments} exited with {result.returncode}: {result}")
        return result.stdout

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def start_node(self, node_id: int, *flags: str, is_founding: bool = False) -> None:
        command: list[object] = [(self.node_release or self.release) / "bin/factd", "server", "--node-id", node_id]
        command += ["--data-directory", self.get_data_directory(node_id), "--enable-fault-injection"]
        command += ["--http-port", self.base_port + 3 * node_id + 2, *self.server_flags, *flags]
        if self.node_ids == list(range(self.options.node_count)):
            command += ["--nodes", self.format_nodes_option()]
        else:
            command += ["--address", self.get_address(node_id)]
        if self.options.is_secure:
            command += ["--security-directory", f"credentials/node-{node_id}"]
        self.nodes[node_id] = self.start_process(f"node-{node_id}", command, FACTD_AUTO_INIT=json.dumps(is_founding))

    def start_all_nodes(self, *, is_founding: bool = False) -> None:
        for node_id in self.node_ids:
            self.start_node(node_id, is_founding=is_founding)
        self.wait_until_ready()

    def kill_nodes(self, node_ids: list[int], *, delete_data: bool = False) -> None:
        for node_id in node_ids:
            self.nodes[node_id].kill()
        for node_id in node_ids:
            self.nodes[node_id].wait()
            if delete_data:
                shutil.rmtree(self.get_data_directory(node_id))

    def set_fault_properties(self, node_id: int, properties: str) -> None:
        temporary_file = self.directory / f"faults-{node_id}.tmp"
        temporary_file.write_text(properties)
        temporary_file.replace(temporary_file.with_suffix(".properties"))

    def wait_until_ready(self) -> None:
        check(wait_until(lambda: all(map(self._is_ready, self.node_ids)), 120), "a node is not ready after 120 s")

    def check_logs(self) -> None:
        lines = [line for node_id in self.nodes for line in self.read_log(f"node-{node_id}").splitlines()]
        errors = [line for line in lines if " ERROR " in line]
        check(not errors, f"the nodes logged {len(errors)} errors: {errors[:2]}")

    def _is_ready(self, node_id: int) -> bool:
        exit_status = self.nodes[node_id].poll()
        check(exit_status is None, f"node {node_id} exited with {exit_status}")
        scheme = "https" if self.options.is_secure else "http"
        try:
            self._http_opener.open(f"{scheme}://{HOST}:{self.base_port + 3 * node_id + 2}/readyz", timeout=10).close()
        except OSError:
            return False
        return True


def kill_process(process: Process) -> None:
    process.kill()
    process.wait()
