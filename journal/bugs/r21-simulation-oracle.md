# R21: checks that could not fail

**Found by** an independent reviewer (a model), by reading. The suite had passed with about a hundred bugs in the product.

| Gap | Change | Shown by |
| --- | --- | --- |
| The simulation discarded the answers of waits and listings. | Random seeds send both, and `InspectionChecker` compares them with the recomputed closures. Lookups before and after a call tell which version a fact had during it. | The mutations `wait-*` and `listing-*` |
| A seed that stalled skipped its history check. | The oracle checks what the answered writes determine. | `IncompleteHistoryTest` |
| No check required a withdrawal at the time of a failure. | In the simulation, a FAILED answer must not carry the version of a value. | `listing-precedes-withdrawal` |
| The checker ignored the order of notices. | The first copies of a fact's notices must arrive in version order. | `NoticeValidatorTest` |
| `factd verify` never used a relay, which needs 16 nodes by default. | Three seeds in four set the new `--relay-fanout 1`, and `large_minority` cuts a relay off together with its child. | `simulation/mutations/run --verify` on `rule-03-relay-skips-barrier` |
| Random seeds had no recovery epochs. | The simulated Raft starts epochs, and every fifth seed ends with a `RecoveryPhase`. Its oracle first assumed that a prefix of the writes survives. That is wrong: a survivor may be a deposed leader with a later write. | The mutations `recovery-*` |
| Random seeds had no restore and no `--accept-loss`. | `RestorePhase` captures and restores through the production classes of `core`. A recovery may wipe a shard, and gives up every shard that a status names as lost. | `restore-reuses-versions`, `recovery-founds-lost-shard` |
| No check compared the order of a fact's values after a recovery. | The revisions of its commits must not decrease with their versions. | `recovery-renumbers-values` |
| Simulated workers never reported starts, and always had independent heartbeats. | Each worker draws both. The oracle times out a lease without a start. | `RunStartTest` |
| The simulated Raft deferred after a refused vote, which the library does not. | It uses pre-votes after five failed campaigns. | |
| The checker accepted an unannounced delete before a redefinition, and the simulation had no such rule. | Both require the notice. | `DeletionValidatorTest` |
| The simulation counted a kill or a cut link that it had skipped. | It counts only injected faults. | |

**The bug that this found.** A listing reported a fact as FAILED, with the version of its old commit, while the withdrawal was still being
replicated. Lookups and scans did not. The listing now says STALE until the withdrawal has applied.

**Still unchecked**

- Dependence through a failed or blocked run. The oracle does not know which run a leader remembers, because broken workers fail without reading.
  `WaitCoverageTest` and `ListingCompletenessTest` cover it with fixed scenarios.
- A second restore in one seed. A mutation that keeps a restored shard's term offset survived 1,500 seeds. `StoredBackupTest` covers that offset.
- On real processes, the checker requires no withdrawal, and allows an old notice to repeat after a newer one: a history does not say when a
  consumer restarted. It has no rule for function timeouts, which `LeaseProbe` tests directly.

**Cost.** One server option.
