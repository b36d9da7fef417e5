"""Every SDK must tell the nodes what it has seen, so that a cluster which lacks that can refuse."""

from collections.abc import Callable
from contextlib import ExitStack

import pytest
from fakes import POSITION_HEADER, FakeNode
from harness import TIMEOUT_S, Driver, DriverError, create_plaintext_environment

StartSdk = Callable[..., Driver]


@pytest.fixture
def start_sdk(stack: ExitStack, node: FakeNode, pytestconfig: pytest.Config) -> StartSdk:
    def start_sdk(**variables: str) -> Driver:
        environment = create_plaintext_environment(node.address) | variables
        driver = Driver(pytestconfig.getoption("sdk"), environment, TIMEOUT_S)
        stack.callback(driver.stop)
        return driver

    return start_sdk


def fetch_sent_headers(sdk: Driver, node: FakeNode) -> dict[str, str]:
    sdk.call("get", "key")
    return node.read_headers[-1]


def test_call_carries_the_position_with_the_highest_epoch_and_revision(node: FakeNode, start_sdk: StartSdk) -> None:
    sdk = start_sdk()
    assert fetch_sent_headers(sdk, node)[POSITION_HEADER] == "0.0.0"
    for received, expected in [("0.10.5", "0.10.5"), ("0.9.6", "0.10.5"), ("7.8.1", "7.8.1")]:
        node.position = received
        sdk.call("get", "key")
        assert fetch_sent_headers(sdk, node)[POSITION_HEADER] == expected


def test_notice_advances_the_position(node: FakeNode, start_sdk: StartSdk) -> None:
    sdk = start_sdk()
    node.stream_position = "0.300.5"
    sdk.call("start_consumer", "name", False)
    node.outbox.send_notices(1)
    node.outbox.wait_for_acknowledgement(1)
    assert fetch_sent_headers(sdk, node)[POSITION_HEADER] == "0.300.5"


def test_cluster_below_the_minimum_epoch_neither_answers_nor_binds(node: FakeNode, start_sdk: StartSdk) -> None:
    sdk = start_sdk(FACTD_MIN_EPOCH="7")
    sdk.call("set_timeout", 2)
    with pytest.raises(DriverError, match=r"^Retryable"):
        sdk.call("get", "key")
    sdk.call("set_timeout", TIMEOUT_S)

    node.topology.cluster_uid = 2
    node.epoch = 7

    assert fetch_sent_headers(sdk, node)["factd-min-epoch"] == "7"
