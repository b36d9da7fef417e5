"""Builds the Python SDK and the protocol messages of the checkout in the working directory, and imports them."""

import atexit
import importlib
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

CHECKOUT = Path.cwd()


def _build_sdk() -> None:
    site_directory = Path(tempfile.mkdtemp(prefix="factd-sdk-"))
    atexit.register(shutil.rmtree, site_directory, ignore_errors=True)
    shutil.copytree(CHECKOUT / "python/src/factd", site_directory / "factd")
    proto_directory = CHECKOUT / "protocol/src/main/proto"
    protoc_options = [f"-I{proto_directory}", f"--python_out={site_directory}"]
    proto_files = map(str, proto_directory.glob("factd/v1/*.proto"))
    subprocess.run([sys.executable, "-m", "grpc_tools.protoc", *protoc_options, *proto_files], check=True)
    (site_directory / "factd/v1/__init__.py").touch()
    sys.path.insert(0, str(site_directory))


_build_sdk()
grpc: Any = importlib.import_module("grpc")
factd: Any = importlib.import_module("factd")
evidence_pb2: Any = importlib.import_module("factd.v1.evidence_pb2")
facts_pb2: Any = importlib.import_module("factd.v1.facts_pb2")
notices_pb2: Any = importlib.import_module("factd.v1.notices_pb2")


def create_put(key: str, value: str) -> Any:
    return evidence_pb2.Change(put=evidence_pb2.Put(key=key, value=value.encode()))


def create_definition(key: str, function: str, parameters: str) -> Any:
    return factd.Definition(key=key, function=function, parameters=parameters.encode())


def get_status_name(result: Any) -> str:
    return str(factd.FactStatus.Name(result.status)).removeprefix("FACT_STATUS_")
