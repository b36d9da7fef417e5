"""A Python worker whose functions hang, or hold the GIL."""

import ctypes
import threading
from contextlib import ExitStack

import pytest
from factd import Client, Definition, FactContext, FactStatus, Function, Worker
from harness import TIMEOUT_S, Cluster, wait_until


@pytest.fixture(autouse=True)
def set_connection_variables(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    for variable in ("FACTD_ENDPOINTS", "FACTD_CA_FILE", "FACTD_TOKEN_FILE"):
        monkeypatch.setenv(variable, cluster.environment[variable])


def test_worker_stops_at_its_limit_of_hung_functions(
    stack: ExitStack, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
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


def test_retry_of_a_hung_run_takes_no_thread(stack: ExitStack, name: str) -> None:
    release = threading.Event()
    stack.callback(release.set)

    def hang(context: FactContext) -> bytes:
        release.wait()
        return b""

    with Client() as client, Worker([Function(name, hang, timeout_s=0.05)]):
        client.define(name, name)
        wait_until(lambda: "is still running" in client.lookup(name).message)


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="grpcio needs the GIL several times for one heartbeat")
def test_lease_outlasts_shorter_holds_of_the_gil(name: str) -> None:
    # The calls of a PyDLL keep the GIL.
    libc = ctypes.PyDLL(None)
    run_count = 0

    def hold_gil(context: FactContext) -> bytes:
        nonlocal run_count
        run_count += 1
        if run_count == 1:
            for _ in range(12):
                libc.usleep(800_000)
        return str(run_count).encode()

    with Client() as client, Worker([Function(name, hold_gil)], slots=1, lease_s=1):
        client.define(name, name)
        wait_until(lambda: client.lookup(name).status == FactStatus.FACT_STATUS_VALID)
        if client.lookup(name).value != b"1":
            pytest.fail("the first run lost its lease")
