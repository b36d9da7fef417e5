# A snapshot deleted the records of other sources and clients

**Found by** an independent tester (a model). One source mapped `cost/{sku}`, and another `cost/surcharge/{sku}`. A snapshot of the first deleted the surcharges, and a wrong price stayed VALID with both heartbeats.
The manual only warned of the same for any client's records, and of deleting the guards of a failed snapshot.

**Cause.** Only one configuration file knew who owns a prefix.

**Fix.** A source puts `factd/owner/PREFIX` in the write that claims it. A node refuses a change of such a prefix, an overlapping claim and a change of the source's guard, unless the write has a condition on the owner's `state`,
as each of the source's has. A prefix that is new to a source must be empty, unless it starts with `--snapshot`. An export omits the records of sources, which would block its own import.

| Rejected option | Why |
| --- | --- |
| The sources compare their prefixes | A limited token cannot read another source's records, and other clients could still write. |
| Decide when the log entry applies | It is exact, but needs a feature level, and an outcome that older SDKs cannot explain. |

The node that receives a write checks it against its own table. So a write that is admitted before that node has the claim can still apply after it, and stays until the next snapshot. Two overlapping claims in that interval both succeed;
each source is then refused the shared keys, and exits. Nodes of 0.6.0 check nothing.

A fact that has read only absent keys is still not held back by a guard: no index finds it, since closures hold hashes. It shows the state from before the snapshot, as behind a source that lags,
and becomes STALE when its row arrives. A snapshot now deletes the heartbeat at its start, so such a fact that reads the heartbeat is not VALID meanwhile.

**Cost.** While any source exists, each change costs a lookup in a sorted map. A first start scans the evidence twice more. A manual correction of a mirrored record is refused.

**Test.** `SourceOwnershipTest`.
