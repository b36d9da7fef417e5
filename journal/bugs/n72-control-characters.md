# N72: a subscription's name reached the terminal and the log unescaped

**Found by** an independent tester (a model), on real processes.

**Symptom.** `factd backup create` and `verify` printed an escape sequence from a name. A notice stream over HTTP wrote a forged line to the node's log.

**Cause.** The backup summary, and the log message of a consumer that stops, contained the name as it was.

**Fix.** Both escape control characters.

**Cost.** None.

**Test.** `BackupFilesTest.summaryEscapesTheControlCharactersOfASubscriptionName` covers the summary.
