# review-engine-4: a healthy fact was withdrawn for an input that existed

**Found by** an independent reviewer (a model) of [R7's fix](r7-deleted-input.md), before its release. One write created facts by redefinition and made
quotes read them, and some quotes were withdrawn.

**Cause.** The input's shard reported it as undefined until it had copied the definition from the root log, and that report withdrew the reader.

**Fix.** The reader's leader withdraws nothing while its own evidence table has a live redefinition of the input, and checks again every 100 ms.

**Option not taken.** Applying the definition before the input's leader answers would miss a report that the reader's leader already holds for another fact.

**Cost.** If the input is deleted again at once, its readers are withdrawn up to 100 ms later.

**Test.** `WithdrawalTest.inputThatTheSameWriteDefinesCausesNoWithdrawal`.

## One level up

**Found by** an independent tester (a model) of this fix. The same write made quotes read a cost that was waiting for the new fact, and up to 9 of 200 were withdrawn.

**Cause.** The cost's leader reported only that it lacked some input, which the reader could not check against the root log.

**Fix.** The report has the hash of the undefined fact. **Cost.** 8 bytes in that report. **Test.** The same, with an input in between.
