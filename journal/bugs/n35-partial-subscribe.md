# N35: a partly applied subscribe reported that nothing changed

**Found by** an independent tester (a model), on real processes.

**Symptom.** A subscribe changed two of three shards, and threw `PermanentException`.

**Cause.** The node turned only UNAVAILABLE and OVERLOADED of a partial change into an unknown outcome. It kept FAILED_PRECONDITION and
REQUEST_EXPIRED.

**Fix.** Every refusal of a partly applied change is an unknown outcome, with the refusal's message.

**Cost.** An SDK retries such a call until its timeout, although it cannot succeed.

**Tests.** `PartialChangeTest.subscribeThatOnlyALaterShardRefusesHasAnUnknownOutcome`.
