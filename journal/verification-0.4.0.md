# Verification of release 0.4.0

The repair engine, the relays, demotions and shard splits were new, and a few thousand seeds had shown rare stalls. These are all the
large runs, on virtual machines of 8 cores. One machine runs about 55 seeds a second. A seed repeats only on its commit.

## Simulation

| Commit | Seeds | Failures, by cause |
| --- | --- | --- |
| `94f94cba` | 100,000 from 40,000,001 | Stale attempt: 40006219, 40007950. Broken workers: 40012808. Not traced, with the symptom of a stale attempt: 40019050, 40048400. |
| `8e53db57` | 200,000 from 41,000,001 | Late withdrawal: 41105102, 41146557, 41168176, 41188711, and five untraced seeds with the same invariant. Old probe reply: 41014290, 41110101. Serial rounds: 41012550, 41080800. |
| `d3e0bf61`, with the fixes for the old probe reply and the serial rounds | 450,000 from 42,000,001 | Abandoned subscription: 42102166. Second disk: 42322221. |
| `d72d66c8` | 300,000 from 43,000,001 | Second disk: 43126596, 43180154. Kill beside a demotion: 43189623. |
| `09adcc5d` | 1,000,000 from 44,000,001 | Silent stream: 44102383, 44678728. Broken workers: 44364526. Second disk: 44950218. Kill beside a demotion: 44338491, 44392368, 44675523, 44729901, 44796339. |
| `5a4afac8` | 147,000 from 46,000,001 | Kill beside a demotion: 46134501. |

| Cause | What happened | State |
| --- | --- | --- |
| Stale attempt | A run was parked on an input after its evidence had changed. No later change checked the attempt, so the fact waited for an input that it no longer read. | Fixed |
| Late withdrawal | A leader withdrew a fact at a revision at which the fact was already deleted. The notice of the delete followed with a lower revision, and the oracle reported the next lookup under P4. | Fixed |
| Old probe reply | A restarted node accepted the reply to a route probe of its previous run. The reply's tick lay in the future, so its relay stayed selected after that relay had died. A running voter was then demoted. The wrong guesses were a clock jump and a delayed message. | Fixed |
| Serial rounds | A commit needed only a barrier, so the next lease waited for a leadership check of its own. With a slow node and one lease for each shard, two large graphs missed 90 s. With overlapping rounds, both took 62 s. | Fixed by checking the leadership before every result again |
| Silent stream | A stream that dropped everything kept its turn through its suspension of 10 s. Once a fact's backoff was longer than that, the stream got every retry. | Fixed. With the fix enabled from the last storm on, both seeds end within 20 simulated seconds. |
| Broken workers | A retry goes to a worker that always throws if the only healthy worker is full. Each fact of a chain then builds up its own backoff of up to 30 s. Repairs continue, but miss 90 s. | Open. In 44364526, the other workers were broken for 97 s. |
| Abandoned subscription | The simulation removed its abandoned subscription in one step only, and the shard changed its leader during that step. The outbox filled, and repairs stopped as designed. | The simulation now also removes it while statuses differ |
| Second disk | The injector damaged a second disk of three before the first node had been ready again. The group stopped. | Not promised. The injector is unchanged. |
| Kill beside a demotion | With a dead node timeout of 1 s, a running voter was demoted, mostly because its relay had died. The lasting fault killed another voter within 0.5 s of that, and the group stopped. By default, a demotion needs 7 s of silence. | Not promised. The test is unchanged. |

43189623 and 44950218 were reported as `REQUEST_IS_ANSWERED`. The likely reason, not verified, is that a write waits up to 32 s for the stopped
root group, on a clock that is up to 30% slow.

## factd verify

Each run lasted 120 s. From the second row on, seeds that end in 0 to 3 used a subset of the faults:

| Last digit | Options |
| --- | --- |
| 0 | `--nodes 5 --faults split_shards,kill_node,wipe_node,rollback_node,partition,add_node,remove_node,kill_cluster` |
| 1 | `--faults split_shards,kill_node,pause_node,full_outbox,overload,deposed_shard_leader,kill_cluster` |
| 2, 3 | `--faults cut_link,isolate_workers,slow_node,break_workers,one_way_partition,stalled_disk,overload` |

| Commit | Runs | Failures |
| --- | --- | --- |
| `94f94cba` | 30 | In 4043 and 4046, a node could not bind its port, because the machines' ephemeral ports began at 16,384. Later runs had a network namespace with Linux's default range. |
| `8e53db57` | 60 | 4122 and 4137 ended when an overload shed the write of a changing client. That refusal is documented, so the client now repeats the write within its unchanged timeout. |
| `d3e0bf61`, with fixes | 32 | None |
| `d72d66c8` | 12 | None |
| `09adcc5d` | 60, seeds 6001 to 6060 | None |
| `5a4afac8` | 18, seeds 7001 to 7018 | None |

Reading the code for the shed write showed that the Java SDK could also shed a change that another attempt may have applied. Its outcome was
then unknown long before its timeout. The SDK now keeps retrying such a change.

At `09adcc5d`, the simulation caught all 22 mutations, and `factd verify` reported a violation for 19 of the 21 that affect real nodes.
The last of the three runs with `rule-09-disk-trusted` failed because two nodes led one term, which is not a violation of a rule.
The three runs with `rule-03-relay-skips-barrier` found no violation, because a cluster of three or five nodes has no barrier relay.

## Separate machines

[The entry of 0.5.0](verification-0.5.0.md#separate-machines) lists the faults. The first run had them in another order, without the empty disk and the HTTP clients.

| Commit | Seed | Operations checked | Violations | Converged |
| --- | --- | --- | --- | --- |
| `94f94cba` | 4101 | 12,518,618 | 0 | yes |
| `d72d66c8` | 4102 | 12,682,745 | 0 | yes |
| `09adcc5d` | 4103 | 10,390,238 | 0 | yes |
| `5a4afac8` | 4104 | 11,742,259 | 0 | yes |
