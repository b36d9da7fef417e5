"""Closing a publisher loses no value that it has accepted."""

from concurrent.futures import ThreadPoolExecutor

from factd import Client, PermanentError
from fakes import FakeNode
from harness import wait_until


def test_publish_is_refused_while_close_flushes(node: FakeNode) -> None:
    node.holds_writes = True
    accepted_keys: list[str] = []
    with Client(node.address) as client, ThreadPoolExecutor() as executor:
        publisher = client.create_publisher()

        def is_refused() -> bool:
            key = str(len(accepted_keys))
            try:
                publisher.publish(key, b"value")
            except PermanentError:
                return True
            accepted_keys.append(key)
            return False

        assert not is_refused()
        closure = executor.submit(publisher.close)
        wait_until(is_refused)
        node.release_writes()
        closure.result()
    assert {write.changes[0].put.key for write in node.writes} == set(accepted_keys)
