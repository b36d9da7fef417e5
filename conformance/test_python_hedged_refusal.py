"""A refusal of a change is definite only if its stalled attempt is refused too."""

from collections.abc import Callable
from contextlib import ExitStack, closing

import grpc
import pytest
from factd import Client, ClientOptions, PermanentError, UnknownOutcomeError
from factd._watchdog import Watchdog
from factd.errors import create_unavailable
from factd.v1.evidence_pb2 import WriteOutcome, WriteResponse
from fakes import FakeNode
from harness import TIMEOUT_S, wait_until

REFUSAL = WriteResponse(outcome=WriteOutcome.WRITE_OUTCOME_HASH_COLLISION)
SUCCESS = WriteResponse(outcome=WriteOutcome.WRITE_OUTCOME_APPLIED, revision=200)

Answer = WriteResponse | grpc.StatusCode
PutValue = Callable[[Answer | None, Answer], object]


class ScriptedNode(FakeNode):
    """Answers the second attempt of a write at once, and the first when `is_first_released` is set."""

    def __init__(self, first_answer: Answer, second_answer: Answer) -> None:
        self.answers = [first_answer, second_answer]
        self.attempt_count = 0
        self.is_first_released = False
        super().__init__(0)

    def _write(self, payload: bytes, context: grpc.ServicerContext) -> WriteResponse:
        index = self.attempt_count
        self.attempt_count += 1
        wait_until(lambda: index > 0 or self.is_first_released or not context.is_active())
        if isinstance(answer := self.answers[index], grpc.StatusCode):
            context.abort(answer, "scripted failure")
        return answer


@pytest.fixture
def put_value(stack: ExitStack, monkeypatch: pytest.MonkeyPatch) -> PutValue:
    def put_value(first_answer: Answer | None, second_answer: Answer) -> object:
        """With None, the first attempt gets no answer."""
        node = stack.enter_context(closing(ScriptedNode(first_answer or SUCCESS, second_answer)))
        # Those of the attempts that the client no longer waits for.
        watchdogs: list[Watchdog] = []

        def tick(watchdog: Watchdog, *, is_response_due: bool) -> None:
            """Expire for the first attempt, and release its answer when the client waits for it again."""
            if node.attempt_count == 1 and not watchdogs:
                watchdogs.append(watchdog)
                raise create_unavailable("no response")
            if len(watchdogs) > 1 and watchdog not in watchdogs:
                if first_answer is None:
                    raise create_unavailable("no response")
                node.is_first_released = True

        def close(watchdog: Watchdog) -> None:
            if watchdogs and watchdog not in watchdogs:
                watchdogs.append(watchdog)

        monkeypatch.setattr(Watchdog, "tick", tick)
        monkeypatch.setattr(Watchdog, "close", close)
        client = stack.enter_context(closing(Client(ClientOptions(endpoints=node.address, timeout_s=TIMEOUT_S))))
        return client.put("key", b"value")

    return put_value


@pytest.mark.parametrize("refusal", [REFUSAL, grpc.StatusCode.FAILED_PRECONDITION], ids=["outcome", "status"])
class TestRefusedSecondAttempt:
    @pytest.mark.parametrize("first_answer", [REFUSAL, grpc.StatusCode.RESOURCE_EXHAUSTED], ids=["outcome", "status"])
    def test_refused_first_attempt_makes_it_definite(
        self, put_value: PutValue, first_answer: Answer, refusal: Answer
    ) -> None:
        with pytest.raises(PermanentError):
            put_value(first_answer, refusal)

    def test_applied_first_attempt_is_a_success(self, put_value: PutValue, refusal: Answer) -> None:
        assert put_value(SUCCESS, refusal) == SUCCESS

    @pytest.mark.parametrize("first_answer", [None, grpc.StatusCode.UNAVAILABLE])
    def test_lost_first_attempt_is_an_unknown_outcome(
        self, put_value: PutValue, first_answer: Answer | None, refusal: Answer
    ) -> None:
        with pytest.raises(UnknownOutcomeError):
            put_value(first_answer, refusal)
