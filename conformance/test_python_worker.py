"""A Python worker that keeps leaking threads ends with an error."""

import threading
from contextlib import ExitStack

import pytest
from factd import Client, Definition, FactContext, Function, Worker
from harness import TIMEOUT_S, Cluster, wait_until


def test_worker_stops_at_its_limit_of_hung_functions(
    cluster: Cluster, stack: ExitStack, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    for variable in ("FACTD_ENDPOINTS", "FACTD_CA_FILE", "FACTD_TOKEN_FILE"):
        monkeypatch.setenv(variable, cluster.environment[variable])
    monkeypatch.setattr("factd.worker._MAX_EXTRA_HUNG_COUNT", 2)
    release = threading.Event()
    stack.callback(release.set)

    def hang(context: FactContext) -> bytes:
        release.wait()
        return b""

    with Client() as client, Worker([Function(name, hang, timeout_s=0.05)], slots=2) as worker:
        client.define_all(Definition(key=f"{name}/{index}", function=name) for index in range(20))
        with pytest.raises(RuntimeError, match="5 functions have exceeded their timeout"):
            worker.wait_for_termination(TIMEOUT_S)


def test_retry_of_a_hung_run_takes_no_thread(
    cluster: Cluster, stack: ExitStack, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    for variable in ("FACTD_ENDPOINTS", "FACTD_CA_FILE", "FACTD_TOKEN_FILE"):
        monkeypatch.setenv(variable, cluster.environment[variable])
    release = threading.Event()
    stack.callback(release.set)

    def hang(context: FactContext) -> bytes:
        release.wait()
        return b""

    with Client() as client, Worker([Function(name, hang, timeout_s=0.05)]):
        client.define(name, name)
        wait_until(lambda: "is still running" in client.lookup(name).message)
