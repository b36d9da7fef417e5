"""Decides when a call or stream has stopped making progress."""

from contextlib import suppress

from factd._cluster import Attempt, Cluster
from factd._connection import Connection
from factd.errors import PermanentError, RetryableError, create_unavailable
from factd.v1.cluster_pb2 import Topology

# Timeouts count ticks, so that a pause of this process, as when a function holds the GIL, does not expire them.
TICK_S = 0.1
MIN_TIMEOUT_TICK_COUNT = 60
_MAX_TIMEOUT_TICK_COUNT = 8 * MIN_TIMEOUT_TICK_COUNT
# After these counts of silent ticks, the node is probed on the same connection, is probed on a new connection, and
# has failed unless it answered one of the probes.
_PROBE_TICK_COUNT = 5
_RECONNECT_TICK_COUNT = 10
_FAILOVER_TICK_COUNT = 20


class Watchdog:
    """Watches one call or stream, on the thread that waits for it.

    Silence proves nothing, because held writes and waiting lookups are silent too. Neither does an unanswered probe,
    which may be queued behind a large transfer. If the node answers on a new connection, the old one therefore gets
    `timeout_tick_count` ticks. That count doubles when it expires, for the watchdog of the next attempt.
    """

    def __init__(self, cluster: Cluster, connection: Connection, node_id: int | None, timeout_tick_count: int) -> None:
        self.timeout_tick_count = timeout_tick_count
        self._cluster = cluster
        self._connection = connection
        self._node_id = node_id
        self._probes: list[Attempt[Topology]] = []
        self._silent_tick_count = 0
        self._overdue_tick_count = 0

    def record_response(self) -> None:
        self._overdue_tick_count = 0
        self.close()

    def tick(self, *, is_response_due: bool) -> None:
        """Raise RetryableError if another attempt is needed, and PermanentError if the client is closed."""
        self._cluster.check_is_open()
        if self._probes and self._has_answer(self._probes[0]):
            self.close()
        self._silent_tick_count += 1
        # A load balancer may send the probes to another node than the call.
        self._overdue_tick_count = self._overdue_tick_count + 1 if is_response_due else 0
        if self._silent_tick_count == _PROBE_TICK_COUNT:
            self._probes.append(self._cluster.start_probe(self._connection, self._node_id))
        elif self._silent_tick_count == _RECONNECT_TICK_COUNT:
            self._cluster.replace_connection(self._connection)
            self._probes.append(self._cluster.start_probe(self._connection.address, self._node_id))
        elif self._silent_tick_count == _FAILOVER_TICK_COUNT and not self._has_answer(self._probes[1]):
            raise self._create_timeout(_FAILOVER_TICK_COUNT)
        if (tick_count := max(self._silent_tick_count, self._overdue_tick_count)) >= self.timeout_tick_count:
            self.timeout_tick_count = min(2 * self.timeout_tick_count, _MAX_TIMEOUT_TICK_COUNT)
            raise self._create_timeout(tick_count)

    def close(self) -> None:
        """Cancel the probes, and restart the count of silent ticks."""
        self._silent_tick_count = 0
        while self._probes:
            self._probes.pop().close()

    def _has_answer(self, probe: Attempt[Topology]) -> bool:
        if not probe.wait_for_end():
            return False
        # A rejection, as of a revoked token, is an answer too.
        with suppress(PermanentError):
            probe.read_response()
        return True

    def _create_timeout(self, tick_count: int) -> RetryableError:
        return create_unavailable(f"{self._connection.address}: no response for {tick_count * TICK_S:.0f} s")
