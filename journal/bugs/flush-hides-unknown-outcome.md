# A publisher's flush reported that nothing had changed, and the record changed

**Found by** an independent tester (a model), on real processes.

**Symptom.** A Python value reached a node as an outage began. After the stream had ended, a newer value replaced it and was never sent.
`flush` raised `RetryableError`, and the first value was stored after the outage.

**Cause.** The unresolved attempts of a replaced value were known only while their stream was open. Both SDKs had a second case: `flush` reported
the first failure, so a refused value hid a later one with an unknown outcome.

**Fix.** Python counts the unresolved attempts of a key until its latest value has an outcome. In both SDKs, an unknown outcome takes precedence in `flush`.

**Cost.** One more map entry for each unacknowledged key in Python. A permanent error of one value is not reported if another has an unknown outcome.

**Tests.** `test_unsent_value_has_an_unknown_outcome_if_the_value_that_it_replaced_may_apply` and `test_flush_reports_an_unknown_outcome_instead_of_an_earlier_refusal`
in `conformance/test_python_publisher.py`, and `WriteTest.publisherFlushReportsAnUnknownOutcomeInsteadOfAnEarlierRefusal`.
