# The minimum heap

**Problem.** Three nodes with `-Xmx128m` never became ready, and one with 128 MiB stalled in the collector.

**Cause.** The launcher passes `-Xms256m`, so the JVM refused `-Xmx128m` by itself. With `-Xms128m` too, three nodes became ready, and repaired 10,000 facts.
But a node without stale facts had 33 MB live, and its histories of writes and revisions grow to 88 MiB more, whatever the heap.

Release 0.4.0 had the same `-Xms256m`. With 128 MiB it exited with `OutOfMemoryError` within 200,000 puts to 5,000 keys, without any fact, and with 192 MiB within 300,000.

**Tried and undone.** `factd server` refused a maximum heap below 256 MiB. That also stopped nodes with few writes, which work, such as 18 test nodes of 200 MiB on one machine.

**Decision.** The installation page states the minimum. An operator gets less only by lowering both options.
