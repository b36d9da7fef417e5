# A snapshot deleted the records of other sources and clients

**Found by** an independent tester (a model). One source mapped `cost/{sku}`, and another `cost/surcharge/{sku}`. A snapshot of the first deleted the surcharges, and a wrong price stayed VALID with both heartbeats.
The manual only warned of the same for any client's records, and of deleting the guards of a failed snapshot.

**Cause.** Only one configuration file knew who owns a prefix.

**Fix.** A source puts `factd/owner/PREFIX` in the write that claims it. A node refuses a change of such a prefix, an overlapping claim and a change of the source's guard, unless the write has a condition on the owner's `state`,
as each of the source's has. A prefix that is new to a source must be empty, unless it starts with `--snapshot`. An export omits the records of sources, which would block its own import.

| Rejected option | Why |
| --- | --- |
| The sources compare their prefixes | A limited token cannot read another source's records, and other clients could still write. |
| Check only on the node that receives the write | Built first. A tester paused a node during the claim, and it then admitted puts that stayed for good. |

The receiving node checks first, and names the owner. From feature level 1, the root state checks again when the write applies; below it, a node that lags or runs 0.6.0 still admits the write.
Two overlapping claims in one log entry both succeed, and each source is then refused the shared keys.

A snapshot now deletes the heartbeat at its start. Facts that have read only absent keys needed [another fix](guard-misses-absent-keys.md).

**Cost.** While any source exists, each change of another client costs up to two lookups in a sorted map. A first start scans the evidence twice more. A manual correction of a mirrored record is refused.

**Tests.** `SourceOwnershipTest`, `StagedWritesTest.writesToAnOwnedPrefixAreRefusedFromFeatureLevelOne`.
