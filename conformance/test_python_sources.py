"""The Python client's wait for a source's position."""

from collections.abc import Callable

import pytest
from factd._sources import wait_for_lsn
from factd.v1.evidence_pb2 import EvidenceRecord
from harness import TIMEOUT_S


def create_reader(lsns: list[bytes], barriers: list[bytes]) -> Callable[[str], EvidenceRecord]:
    """Return a reader of a source whose position has version 4. Each read gets the next value and version."""
    records = {
        f"factd/source/erp/{name}": (
            EvidenceRecord(version=version, value=value) if value else EvidenceRecord()
            for version, value in enumerate(values, 4)
        )
        for name, values in {"position": [b"0/1"], "lsn": lsns, "barrier": barriers}.items()
    }
    return lambda key: next(records[key])


def test_wait_compares_positions_as_numbers() -> None:
    assert wait_for_lsn(create_reader([b"", b"9/FFFF", b"10/2"], [b"5"] * 3), "erp", "a/1", TIMEOUT_S) == 6


def test_reached_position_counts_only_after_a_later_barrier() -> None:
    assert wait_for_lsn(create_reader([b"0/9"] * 3, [b"", b"4", b"5"]), "erp", "0/2", TIMEOUT_S) == 6


def test_timeout_and_malformed_position_are_named() -> None:
    with pytest.raises(TimeoutError, match="is at 0/1, and has not reached 0/2"):
        wait_for_lsn(create_reader([b"0/1"], [b"5"]), "erp", "0/2", 0)
    with pytest.raises(TimeoutError, match="has not caught up with PostgreSQL since the wait began"):
        wait_for_lsn(create_reader([b"0/2"], [b"4"]), "erp", "0/2", 0)
    with pytest.raises(ValueError, match="expected an LSN"):
        wait_for_lsn(lambda _: EvidenceRecord(), "erp", "12", 0)
