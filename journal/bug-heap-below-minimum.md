# A node accepted a heap that it could not run on

**Found by** a developer (a model). Three nodes with `-Xmx128m` never became ready, and one with 128 MiB stalled in the collector.

**Cause.** The launcher passes `-Xms256m`, so the JVM refused `-Xmx128m` by itself. With `-Xms128m` too, three nodes became ready, and repaired 10,000 facts.
But a node without stale facts had 33 MB live, and its histories of writes and revisions grow to 88 MiB more, whatever the heap.

**Fix.** `factd server` refuses a maximum heap below 256 MiB.

**Release 0.4.0** had the same `-Xms256m`, and did not work below it either. With 128 MiB it exited with `OutOfMemoryError` within 200,000 puts to 5,000 keys, without any fact, and with 192 MiB within 300,000.

**Cost.** A node with few writes, whose operator has lowered both options, no longer starts.

**Test.** `ServerCommandTest.heapBelowTheMinimumIsRefused`.
