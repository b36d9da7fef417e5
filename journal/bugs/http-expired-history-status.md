# HTTP reported an applied write with the status of a failed condition

**Found by** a developer (a model), who confirmed a model's lead on a real node.

**Symptom.** A compare-and-set with an `id` was applied. Its retry, after 1.1 million other writes, got 409, which the status table explained as "a condition failed".

**Cause.** Every outcome but `APPLIED` had status 409. `HISTORY_EXPIRED` means that the outcome is unknown.

**Fix.** It has status 500 and the code `OUTCOME_UNKNOWN`, and keeps the fields of its response. The other rows of the table matched the code, but omitted 202 and several causes of 409.

**Cost.** A client that repeats every 500 with the same `id` gets the same answer each time. The message says what to do instead.

**Test.** `HttpApiTest.writeWithAnExpiredHistoryHasAnUnknownOutcome`.
