"""Builds a copy of the current checkout whose feature level and newest wire version are higher by one."""

import re
import shutil
import subprocess
import sys
from pathlib import Path


def build_next_release(directory: Path) -> None:
    shutil.copytree(".", directory, symlinks=True, ignore=shutil.ignore_patterns(".git", "target"))
    for name, pattern in (
        ("FeatureLevel", r"(MAX_SUPPORTED = )(\d+)"),
        ("WireVersions", r"(new WireVersions\(\d+, )(\d+)"),
    ):
        source_file = next(directory.glob(f"*/src/main/**/{name}.java"))
        text, match_count = re.subn(pattern, lambda match: f"{match[1]}{int(match[2]) + 1}", source_file.read_text())
        if match_count != 1:
            sys.exit(f"{source_file} has {match_count} matches of {pattern}, expected 1")
        source_file.write_text(text)
    subprocess.run([directory / "bin/factd", "--version"], check=True)


if __name__ == "__main__":
    build_next_release(Path(sys.argv[1]).resolve())
