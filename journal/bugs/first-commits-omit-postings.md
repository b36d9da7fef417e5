# First commits were admitted without their index postings

**Found by** an independent tester (a model), on one real node.

**Symptom.** A node with 64 MiB of direct memory admitted 130,000 definitions without hints, each of which read 13 records. It exited with `OutOfMemoryError` during their first commits, or at the next write.

**Cause.** A definition reserves 192 bytes for its first commit and its postings, and such a commit is admitted at any level. Only the record was compared with that figure, and only records were forecast.

**Fix.** Both count 10 bytes for each posting. In eleven runs of the tester's script, no node exited during the first commits.

**Left.** Before a shard has commits, the forecast has no sample. A fast load can then be admitted beyond what fits: in eight of those runs, 1,600 to 43,000 facts stayed FAILED for lack of memory.

**Cost.** A first commit with more than about 10 inputs takes the admission lock, and can fail above 90%. A node refuses such definitions sooner.

**Test.** `MemoryLimitsTest.firstCommitIsAdmittedWithItsPostings`.
