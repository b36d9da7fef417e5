# An imported record expired

**Found by** an independent tester (a model). Import reported a fallback rate as unchanged and exited with 0, and the rate disappeared seconds later.

**Cause.** Import skips a row whose value is stored already, and ignored the stored record's time to live.

**Fix.** It writes such a row, which makes the record permanent as a plain put does. This costs nothing for other rows.

**Test.** `CommandsTest.importMakesAnExpiringRecordWithTheSameValuePermanent`.
