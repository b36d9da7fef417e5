"""Generates the package factd.v1 from the .proto files whenever a wheel is built."""

import shutil
import subprocess
import sys
from importlib.metadata import version
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtobufHook(BuildHookInterface):  # type: ignore[type-arg]
    def initialize(self, _variant: str, build_data: dict[str, Any]) -> None:
        proto_directory = Path(self.root, "proto")
        source_directory = Path(self.root, "src")
        package_directory = source_directory / "factd/v1"
        shutil.rmtree(package_directory, ignore_errors=True)
        options = [f"-I{proto_directory}", f"--python_out={source_directory}", f"--pyi_out={source_directory}"]
        files = sorted(proto_directory.glob("factd/v1/*.proto"))
        subprocess.run([sys.executable, "-m", "grpc_tools.protoc", *options, *files], check=True)
        (package_directory / "__init__.py").touch()
        build_data["dependencies"].append(f"protobuf>={version('protobuf')}")
