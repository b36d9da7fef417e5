# A partial wait ignored the delete of an input that had been VALID

**Found by** an independent tester (a model), on a real node whose task limit was full of cycles.

**Symptom.** A total read 40 blocked prices and a VALID fee at once. The fee was deleted, and the total was not withdrawn.

**Cause.** The wait [requested the deleted input](partial-waits-never-end.md), but its status counted only for a required input, or one in the watch's set. A wait that is partial from its start has no such set.

**Fix.** The watch remembers the hash of the deleted input.

**Cost.** None.

**Test.** `BatchReadWindowTest.deleteOfAnInputThatWasValidDuringTheRunWithdrawsTheTotal`.
