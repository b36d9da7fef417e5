# A wait ended before the readers of a newly defined input were repaired

**Found by** a scenario test, after another change had shifted its timing. It failed in 30 of 200 seeds before that change too.

**Symptom.** `WaitForRepairs` reported `is_done` while dependents were STALE. They had been blocked by an undefined input in another shard, and the link between the two leaders had lost messages.

**Cause.** A new session between two leaders sends its watches again only from the next tick on. A wait's request for the published version could go first, and the reply then covered no watch.

**Fix.** A shard neither requests nor reports a version while it still has watches to send again.

**Cost.** A wait takes a tick longer after such a loss.

**Test.** `UnblockedInputWaitTest.laterWaitCoversReadersWhoseInputWasDefinedAfterAnEarlierWait`, which now runs 30 seeds.
