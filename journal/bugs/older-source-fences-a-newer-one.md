# After a restore of factd, an older instance of a source fenced a newer one

**Found by** an independent tester (a model). The newer instance exited with status 5, and the older one wrote the values of its old mapping.

**Cause.** The instances were ordered by a counter in the restored record.

**Fix.** An instance's generation is the revision at its first claim, which neither a restore nor `source remove` lowers. It costs nothing, and keeps the record's format.

**Test.** `PostgresSourceTest.instanceThatStartsAfterTheStateWasLostFencesAnOlderOne`.
