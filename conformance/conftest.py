"""Fixtures: one cluster and one driver for the session, and new key names for each test."""

import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing

import pytest
from fakes import FakeNode
from harness import TIMEOUT_S, Cluster, Driver


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--sdk", choices=["java", "python"], default="python", help="The SDK under test.")


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.stop()


@pytest.fixture
def start_driver(cluster: Cluster, pytestconfig: pytest.Config) -> Iterator[Callable[..., Driver]]:
    with ExitStack() as stack:

        def start_driver(timeout_s: int = TIMEOUT_S, **environment: str) -> Driver:
            driver = Driver(pytestconfig.getoption("sdk"), cluster.environment | environment, timeout_s)
            stack.callback(driver.stop)
            return driver

        yield start_driver


@pytest.fixture(scope="session")
def sdk(cluster: Cluster, pytestconfig: pytest.Config) -> Iterator[Driver]:
    driver = Driver(pytestconfig.getoption("sdk"), cluster.environment, TIMEOUT_S)
    yield driver
    driver.stop()


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def node(stack: ExitStack) -> FakeNode:
    return stack.enter_context(closing(FakeNode(0)))


@pytest.fixture
def name() -> str:
    """A key prefix, function name and subscription name that no other test uses."""
    return uuid.uuid4().hex[:8]
