"""When a client returns to its first node. Otherwise a rolling restart would leave most clients on one node."""

import math
import time

_MIN_PROBE_COUNT = 5
_MAX_PROBE_COUNT = 320
# A failover within this time after a return doubles the probes before the next return.
_FLAPPING_WINDOW_S = 60


class Failback:
    """Counts the consecutive successful probes of `address`. One thread uses it."""

    def __init__(self, address: str) -> None:
        self.address = address
        self._success_count = 0
        self._required_count: int | None = None
        self._return_time = -math.inf
        self._previous_required_count = 0

    def record_probe(self, *, is_healthy: bool) -> bool:
        """Return whether the client must prefer the address again now."""
        now = time.monotonic()
        if self._required_count is None:
            is_flapping = now - self._return_time < _FLAPPING_WINDOW_S
            doubled_count = min(2 * self._previous_required_count, _MAX_PROBE_COUNT)
            self._required_count = doubled_count if is_flapping else _MIN_PROBE_COUNT
        self._success_count = self._success_count + 1 if is_healthy else 0
        if self._success_count < self._required_count:
            return False
        self._previous_required_count, self._required_count = self._required_count, None
        self._success_count, self._return_time = 0, now
        return True
