"""The Python package, installed outside the checkout, runs the tutorial's job."""

import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import ROOT, TIMEOUT_S, Cluster, Driver


def build_wheel(repository: Path) -> str:
    subprocess.run([sys.executable, "-m", "build", "--no-isolation", repository / "python"], check=True)
    return str(next(repository.glob("python/dist/*.whl")))


def create_git_url(repository: Path) -> str:
    git = ["git", "-c", "user.name=test", "-c", "user.email=test@example.com"]
    for arguments in (["init"], ["add", "."], ["commit", "--message", "Add the package"]):
        subprocess.run(git + arguments, cwd=repository, check=True)
    return f"git+{repository.as_uri()}#subdirectory=python"


@pytest.mark.parametrize(
    ("create_requirement", "rate", "expected_quote"),
    [(build_wheel, "1.10", "110.00"), (create_git_url, "1.20", "120.00")],
)
def test_installed_package_computes_the_tutorial_quote(
    cluster: Cluster, tmp_path: Path, create_requirement: Callable[[Path], str], rate: str, expected_quote: str
) -> None:
    repository, site_directory = tmp_path / "repository", tmp_path / "site"
    for directory in ("python", "protocol/src/main/proto"):
        shutil.copytree(
            ROOT / directory, repository / directory, symlinks=True, ignore=shutil.ignore_patterns("dist", "*cache*")
        )
    pip_options = ["--no-index", "--no-deps", "--no-build-isolation", "--target", str(site_directory)]
    subprocess.run([sys.executable, "-m", "pip", "install", *pip_options, create_requirement(repository)], check=True)
    shutil.rmtree(repository)
    assert (site_directory / "factd/py.typed").exists()

    environment = cluster.environment | {
        "PYTHONPATH": str(site_directory),
        "FACTD_TOKEN_FILE": cluster.get_token_file("worker"),
    }
    with subprocess.Popen(
        [sys.executable, ROOT / "examples/python-worker/pricing_worker.py"], cwd=tmp_path, env=environment
    ) as worker:
        try:
            client = Driver("python", cluster.environment | {"PYTHONPATH": str(site_directory)}, TIMEOUT_S)
            with client.process:
                for key, value in {"rate/EUR-USD": rate, "markup": "1.25", "price/chair": "80.00"}.items():
                    client.call("put", key, value)
                for function in ("cost", "quote"):
                    client.call("define", function, {f"{function}/chair": "chair"})
                assert client.call("lookup", ["quote/chair"], TIMEOUT_S) == [f"VALID {expected_quote}"]
        finally:
            worker.terminate()
    assert worker.returncode == 0
