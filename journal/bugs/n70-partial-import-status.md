# N70: a partial import exited with "changed nothing"

**Found by** an independent tester (a model).

**Symptom.** The exit status was 3, with 12,000 of 100,000 definitions stored.

**Cause.** The status was that of the batch that failed.

**Fix.** Once any batch has been written, or may have been, every failure but a conflict exits with 4.

**Cost.** Scripts see status 4 where they saw 3.

**Test.** `InterruptedCommandTest.partialImportDoesNotReportThatNothingChanged`.
