# N26: a Python compare-and-set dropped the same client's write

**Found by** an independent tester (a model), on real processes.

**Symptom.** With no fault, a published value or a large put was acknowledged, and the key ended with the value of a compare-and-set that
had expected the version before it.

**Cause.** The compare-and-set got a later sequence and was sent at once. It overtook the write, its condition missed it, and the cluster
dropped the write as older.

**Fix.** Every change takes first-come, first-served locks on its keys (`_locks.py`), as in
[N28](n28-write-overtakes-compare-and-set.md). A publisher keeps one lock for successive values of a key, and takes a new one after a
conditional write, so a feed cannot starve that write. A write whose base revision has expired keeps its sequence.

**Cost.** A compare-and-set waited for a published value and its hold, until [the cluster ordered them](alternating-conditional-writes.md). The locks' CPU time was not measured.

**Tests.** `test_compare_and_set_follows_a_published_value` and `test_published_value_follows_a_compare_and_set` in
`conformance/test_sdk_faults.py`.
