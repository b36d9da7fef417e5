# A stale age ignored the writes that a restore had lost

**Found by** a reviewer (a model), by reading, and confirmed on real processes.

**Symptom.** A write superseded a quote after the backup. When the feed repeated it on the restored cluster 8.3 s later, the quote's age was 0.1 s.

**Cause.** A restored row has only the changes up to the backup, so the first change after the restore passed for the first after the commit. Only a recovery made that time unknown.

**Fix.** The age of a commit from before a restore counts from that commit.

**Cost.** Such a value looks as old as its commit until its first repair.

**Test.** `RestoredStaleAgeTest`.
