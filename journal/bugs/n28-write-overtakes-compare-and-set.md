# N28: a later write overtook the same client's compare-and-set

**Found by** an independent tester (a model), on real processes.

**Symptom.** Of put, conditional write and delete from one thread, the conditional write saw the delete, for 100 of 100 keys.

**Cause.** Only one pair of calls was ordered: a compare-and-set after an unconditional write of its key. Later writes passed the deferred
call.

**Fix.** `KeyLocks` gives each key a first-come, first-served lock. Every change requests its locks in the caller's thread, and is sent when
it has them. Three kinds share a lock: unconditional writes of the same keys, which the cluster orders by sequence; writes that only test
the key; and blocking compare-and-sets of an existing record. Serializing the last kind was rejected: they are on different threads, so they
have no order, and their holds would add up. With version 0 they must wait, because after another client's delete the overtaken one could
pass its condition and still be dropped. A write now gets its base revision with its sequence, so that it cannot outlive a later write's
entry in the retry history.

**Cost.** Asynchronous conditional writes of one key took a round trip and a hold each, until [the cluster ordered them](alternating-conditional-writes.md). Each write also updates one more map, which was not
measured.

**Tests.** `ChangeOrderTest`. It replaces `WriteTest.compareAndSetDoesNotWaitForAnotherOfItsKey`, which asserted that two asynchronous
compare-and-sets overlap.
