# One staged write stopped every node, and again at each restart

**Found by** independent testers (models), and by a design review. A `writeStaged` of 262,144 puts of 200 bytes ended three nodes with heaps of 256 MiB. So did a PostgreSQL transaction of
that size, 7 million tiny puts at 1 GiB, and eight concurrent stages that overfilled the direct memory. The entry was committed, so each restart replayed it. A stage that was refused for memory
left its parts for 10 minutes, and all other writers got `OVERLOADED`.

**Cause.** Admission counted the publishing request, which has no changes. Every node then copied the parts into one array, decoded all changes, and kept about 700 bytes of objects for each
until the entry ended. Nothing reserved the rows, and nothing but the time to live deleted parts.

**Fix.**

- *Applying.* `StagedChangeList` keeps an offset and a hash for each change, and decodes one at a time. A key that only stages change has no retained `PendingRow`: `EntryRows` computes it from the
  stages' changes of that key at each use. Each part becomes garbage once its rows are published. The results equal those of 0.6.0, so no feature level is needed.
- *Admission.* `StageAdmission` reads the parts after a barrier, off the node loop, and reserves their rows and 64 bytes of heap for each change. It adds a condition on each part's version, so that
  only what was measured can apply. An invalid stage is logged under an id that has no parts: it may be the retry of an applied write, and a node of 0.6.0 must not expand it.
- *Several nodes.* A node does not know the others' reservations. If the node count times the stage's size exceeds a quarter of the headroom, it first takes the record `factd/stage/lock`.
- *Refusals.* The node deletes the parts after a lasting shortage and after any outcome but APPLIED. It stores the cause under `factd/stage/ID/refusal`, or else the client's retry of one part would
  succeed and its write would end as "a part is missing". The Java SDK deletes them after a temporary shortage that outlasts its timeout. Parts are admitted only up to 70% of the heap, so those of a
  killed client cause no shortage.

**Options that failed.** With parts of 1 MiB, the 56 MiB stage was still refused at 256 MiB: ZGC gives such an array a page of 2 MiB there. The SDK now cuts 128 smaller parts, and the stage applies. A node
also collects its garbage from 60% of the heap, not 70%, since unconfirmed bytes could otherwise refuse a part without ever causing a collection.

**Not built.** Multiplying each reservation by the node count would refuse a full stage on any large cluster. The root leader has no way to refuse a write, and a leader of 0.6.0 would not check.
Counts in `Stage` would come from the client, which cannot be trusted with them.

**Cost.** A publication needs a barrier and one more pass over its changes. With three nodes and the client on 4 cores of a busy machine, a client process that staged 262,144 new puts of 100 bytes
took 5.8, 6.0 and 8.7 s, against 4.4, 4.4 and 4.8 s on 0.6.0, in alternating runs. Near a memory limit, large stages are published one at a time, 2 s apart, and the crash of the publishing node blocks them for 35 s.
A client can no longer publish the same parts again after a failed condition.

**Left.** A change whose encoding exceeds the largest valid put by 64 KiB is now invalid, also in a replay. Only unknown or repeated fields could pad a valid change so. If 0.6.0 has committed more rows than
the direct memory holds, the nodes need a higher limit to start.

**Tests.** `StageMemoryTest`, `StageEquivalenceTest` (it also passes on 0.6.0, which is its point) and `StageAdmissionTest`. Clusters that 0.6.0 had stopped at 256 and 512 MiB started on this build with the same heaps, and had the rows.
