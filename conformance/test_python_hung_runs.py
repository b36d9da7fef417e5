"""The Python worker does not spend a thread on each retry of a fact whose function hangs."""

import pytest
from factd import FactContext
from factd._hung_runs import MAX_DISTINCT_RUN_COUNT, MIN_REFUSAL_S, HungRun, HungRuns
from factd.v1.common_pb2 import InputKey, KeyKind
from factd.v1.work_pb2 import Input, Lease


def start_run(runs: HungRuns, rate_version: int, now: float) -> HungRun:
    lease = Lease(key="quote", inputs=[Input(kind=KeyKind.KEY_KIND_EVIDENCE, key="rate", version=rate_version)])
    context = FactContext(lease, 1, lambda *_: [])
    runs.check_repetition(lease, context, now)
    context.read_evidence("rate")
    return HungRun(lease, context, now)


def test_repetition_is_refused_for_a_time_that_doubles() -> None:
    runs, now = HungRuns(), 0
    for shift in range(3):
        runs.add_run(start_run(runs, 1, now))
        start_run(runs, 2, now)
        now += MIN_REFUSAL_S << shift
        with pytest.raises(RuntimeError, match="still running"):
            start_run(runs, 1, now - 1)


def test_fact_that_hangs_for_any_inputs_is_refused_until_a_run_returns() -> None:
    runs = HungRuns()
    for version in range(MAX_DISTINCT_RUN_COUNT):
        runs.add_run(run := start_run(runs, version, 0))
    with pytest.raises(RuntimeError, match="still running"):
        start_run(runs, 100, 0)
    runs.remove_run(run.context)
    start_run(runs, 100, 0)


@pytest.mark.parametrize("lease", [Lease(key="quote", parameters=b"other"), Lease(key="quote", function_index=1)])
def test_run_with_another_definition_is_no_repetition(lease: Lease) -> None:
    runs = HungRuns()
    runs.add_run(hung_run := start_run(runs, 1, 0))
    lease.inputs.extend(hung_run.lease.inputs)
    runs.check_repetition(lease, FactContext(lease, 1, lambda *_: []), 0)


def test_comparison_reads_each_batch_of_the_hung_run_in_one_request() -> None:
    requests: list[list[str]] = []

    def fetch_inputs(keys: list[InputKey], *_: object) -> list[Input]:
        requests.append([key.key for key in keys])
        return [Input(kind=key.kind, key=key.key) for key in keys]

    hung_context = FactContext(Lease(), 1, fetch_inputs)
    hung_context.read_evidence_records(["first", "second"])
    hung_context.read_fact("third")

    assert FactContext(Lease(), 1, fetch_inputs).repeat_reads(hung_context)
    assert requests == [["first", "second"], ["third"]] * 2
