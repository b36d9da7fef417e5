# Results that the memory guard refused ran the node out of memory

**Found by** an independent reviewer (a model) of the fix of N54. Of 14,000 facts that each read 2,000 records, about 4,300 committed, and the node died after 1,600 more had become FAILED.

**Cause.** A failed task kept its inputs as hints, in a closure and in the index. That took more than the refused commit, and passed no admission.

**Fix.** A run with over 16 inputs that fails for lack of memory keeps none of them, and waits treat its reads as unknown. The inputs of a run that throws are admitted like a result.

**Cost.** Such a fact is retried only by its backoff, within 30 s, and reads its inputs again without hints.

## Parked, superseded and lost runs

The first fix left these out, because failing a parked task would also fail repairs that add nothing. They kept about 100 bytes for each input.

**Fix.** Four fifths of that were hints, which only save reads. `HintCache` gives them a sixteenth of the heap, and evicts the oldest. The closure takes no more than the
commit would, so `RunAdmission` admits it like a result, above 16 keys. Without room, a parked task waits for its missing inputs as for hints, so a repair
that adds nothing still commits. It fails only when three runs in a row have lacked the same input.

**Option not taken.** Admitting the hints too would let facts that wait for an undefined input cause the shortage that refuses its definition, at a fifth of the size.

**Cost.** A run whose hints were evicted reads its inputs again. During a shortage, a wide fact whose input is undefined, or takes more than about 30 s, is FAILED instead of STALE.

**Tests.** `WideRunMemoryTest`.
