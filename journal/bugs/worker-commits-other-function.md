# A worker token for one function could commit a fact of another

**Found by** a design review, and reproduced by an independent tester (both models). A stream with a token for `banner` sent the result of a lease of `quote`, and the fact became VALID with that value.

**Cause.** The token was checked against the stream's hello. A result was then matched to its lease by term, counter and fact id, all of which can be guessed.

**Fix.** `ResultValidator` treats a lease as absent unless the sending stream offers its function. That covers commits, failures, releases, renewals and discarded results, and the compute time of a late result.
Requiring the lease's own stream would have been simpler, but the protocol lets a worker send a result on a new one.

The same mistake was in `worker_id`, which every reader can list: a stream with another worker's id replaced that worker's stream, which then got no leases. A stream now replaces only those whose functions it offers too.

**Cost.** One comparison for each result, and a set of names for each stream.

**Test.** `ScopedTokenTest.workerEndsNoLeaseOfAnotherFunction`.
