"""The runs that have exceeded their timeout, and are still running."""

import threading
from dataclasses import dataclass

from factd.context import FactContext
from factd.v1.work_pb2 import Lease

MIN_REFUSAL_S = 60
# From this count on, every run of a fact is a repetition, since it may hang for any inputs.
MAX_DISTINCT_RUN_COUNT = 8


@dataclass(eq=False)
class HungRun:
    lease: Lease
    context: FactContext
    hung_time: float


class HungRuns:
    """A repetition of a hung run probably hangs too, and costs another thread. Thread-safe.

    So it is refused for a time that doubles with each. A run with other inputs or another definition is no repetition.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._runs: list[HungRun] = []

    def add_run(self, run: HungRun) -> None:
        with self._lock:
            self._runs = [*self._runs, run]

    def remove_run(self, context: FactContext) -> None:
        with self._lock:
            self._runs = [run for run in self._runs if run.context is not context]

    def count_runs(self) -> int:
        return len(self._runs)

    def check_repetition(self, lease: Lease, context: FactContext, now: float) -> None:
        """Raise RuntimeError if the run of `lease` is refused. This may read inputs through `context`."""
        runs = [run for run in self._runs if _get_definition(run.lease) == _get_definition(lease)]
        equal_runs = [run for run in runs if context.repeat_reads(run.context)]
        if _is_refused(equal_runs, 1, now) or _is_refused(runs, MAX_DISTINCT_RUN_COUNT, now):
            raise RuntimeError(f"an earlier run of key {lease.key!r} has exceeded its timeout and is still running")


def _get_definition(lease: Lease) -> tuple[str, int, bytes]:
    return lease.key, lease.function_index, lease.parameters


def _is_refused(runs: list[HungRun], min_run_count: int, now: float) -> bool:
    return len(runs) >= min_run_count and now - runs[-1].hung_time < MIN_REFUSAL_S << (len(runs) - min_run_count)
