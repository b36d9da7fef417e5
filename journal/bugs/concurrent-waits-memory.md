# Waits for many writes ran a node out of memory

**Found by** an independent tester (a model).

**Symptom.** A feed waited for each of its 25 writes a second while the worker of 250,000 dependents was down. A node with a heap of 512 MiB exited after 32 s.

**Cause.** A shard kept the candidates of up to 1,024 awaited writes, by count and not by size.

**Fix.** The writes of a shard share 131,072 candidates, unless one needs more by itself. An idle write loses its candidates to a running one, and collects them again later.
A pass that does not fit beside running ones answers "not done" and is tried again. Writes with up to 1,024 candidates are exempt, so an unrelated wait never queues behind a storm.

Refusing new waits at the limit was simpler, but waits that a stopped worker keeps open would then block all others.

**Cost.** Concurrent large waits repeat the search for their dependents, and end later.

**Test.** `ConcurrentWaitsTest`. It checks the turns and the answers. Only the finder's script measured the heap.
