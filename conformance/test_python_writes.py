"""Writes that wait for the same keys are merged, so that their holds do not add up."""

from concurrent.futures import ThreadPoolExecutor

from factd import Client
from fakes import FakeNode
from harness import wait_until


def test_waiting_writes_with_different_keys_are_merged(node: FakeNode) -> None:
    node.holds_writes = True
    with Client(node.address) as client, ThreadPoolExecutor() as executor:
        futures = [executor.submit(client.put_all, {"rate": b"1", "first": b"1"})]
        wait_until(lambda: node.writes)
        futures.append(executor.submit(client.put_all, {"rate": b"2", "second": b"2"}))
        wait_until(lambda: client._writer._last_sequence == 2)
        futures.append(executor.submit(client.put_all, {"rate": b"3", "third": b"3"}))
        wait_until(lambda: client._writer._last_sequence == 3)
        node.release_writes()
        for future in futures:
            future.result()
    # A retry repeats a sequence.
    writes = {write.id.sequence: write for write in node.writes}
    # The overwritten write follows the merged one with a lower sequence, so a cluster drops it.
    assert list(writes) == [1, 4, 2]
    assert writes[4].id.overlaps_earlier_write
    values = {change.put.key: change.put.value for change in writes[4].changes}
    assert values == {"rate": b"3", "second": b"2", "third": b"3"}
