"""The Python client's wait for a source's position."""

import pytest
from factd._sources import wait_for_lsn
from factd.v1.evidence_pb2 import EvidenceRecord
from harness import TIMEOUT_S


def test_wait_compares_positions_as_numbers() -> None:
    records = iter(
        [EvidenceRecord(), EvidenceRecord(version=5, value=b"9/FFFF"), EvidenceRecord(version=6, value=b"10/2")]
    )

    def get_record(key: str) -> EvidenceRecord:
        assert key == "factd/source/erp/lsn"
        return next(records)

    assert wait_for_lsn(get_record, "erp", "a/1", TIMEOUT_S) == 6


def test_timeout_and_malformed_position_are_named() -> None:
    with pytest.raises(TimeoutError, match="is at 0/1, and has not reached 0/2"):
        wait_for_lsn(lambda _: EvidenceRecord(version=5, value=b"0/1"), "erp", "0/2", 0)
    with pytest.raises(ValueError, match="expected an LSN"):
        wait_for_lsn(lambda _: EvidenceRecord(), "erp", "12", 0)
