"""A subscriber's copy of facts. It sends no lookup, which could start a repair that the cluster has missed."""

from collections import Counter
from typing import Any


class NoticeCache:
    def __init__(self, client: Any, prefix: str = "") -> None:
        self.commit_counts: Counter[str] = Counter()
        self._entries: dict[str, tuple[int, str | None]] = {}
        client.subscribe(f"cache/{prefix}", prefix, include_values=True)
        client.consume(f"cache/{prefix}", self._apply_batch)

    def get_value(self, key: str) -> str | None:
        return self._entries.get(key, (0, None))[1]

    def _apply_batch(self, batch: Any) -> None:
        for notice in batch.notices:
            if notice.version <= self._entries.get(notice.key, (0, None))[0]:
                continue
            has_value = not notice.is_deleted and not notice.is_withdrawn
            self.commit_counts[notice.key] += has_value
            self._entries[notice.key] = (notice.version, notice.value.decode() if has_value else None)
