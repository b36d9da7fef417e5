# Verification of release 0.5.0

These are the large simulation runs on late builds, whose seeds include recoveries and restores. A seed repeats only on its commit.

| Code | Seeds | Failures, by cause |
| --- | --- | --- |
| `82a267b9` | 30,000 from 91,000,001 | [Two leaders after a forced recovery](bugs/forced-abandoned-move.md): 91001322, 91027784 |
| With that fix, and [that of the epoch](bugs/unstable-epoch.md) | 25,000 from 91,030,001 | [An alternating cycle](bugs/cycle-alternates-for-ever.md): 91041724 |
| With the fix of the cycle | 20,000 from 91,055,001 | A stall of the simulated Raft, whose empty log lacked the members: 91069854 |
| `c717d2de`, with that corrected and the last fix of the epoch | 15,000 from 91,075,001 | None |
| `49457a54`, with the compact write history | 10,000 from 92,000,001 | None |
| `006cbc39` | 8,781 from 94,000,001 | [A fact that every pass skipped](bugs/passes-skip-the-same-facts.md): 94007739 |
| `63ed8528` | 20,000 from 96,000,001 | None |
| `be91a698` | 5,000 from 98,000,001 | None |
| `c2f9f613`, the last server code | 35,000 from 99,000,001, and 20,000 from 99,100,001 | The injector wiped a second disk while the first node was still demoted: 99023031 |

## The final check

Independent testers (models) ran most of it on `c2f9f613`, at load averages of 175 to 640 on 32 cores.

| Check | Result |
| --- | --- |
| `factd verify --duration 120`, seeds 13031 to 13048, and 12 from 13051 | All passed, with `-XX:TieredStopAtLevel=1`. Seeds that end with 0 to 3 had [the fault subsets of 0.4.0](verification-0.4.0.md), and those with 9 had five replicas. |
| 35 histories of 90 s, with a checker that shares no code with factd | No lost data or wrong value in 103,790 writes and 1.85 million lookups. Two runs were flagged, as described below. |
| Directories and backups of 0.3.0 and 0.4.0, the SDKs of 0.4.0, two upgrades under load | Passed |
| The demo and the tutorial, from a clone and from the archive | Passed |

In one flagged history, a node got a SIGKILL from an unknown sender. In the other, 11 leases arrived from a minority node. Ten had been granted before the checked window.
One cannot be dated, and its commit was refused. It may be [a pause after the leader's check](bugs/paused-leader-grants.md).
On `be91a698`, 5 of 11 histories were flagged: two for leases that were granted earlier, and three that timed out, whose last writes were not recorded.

The last testers found three bugs, which are open: [explains](bugs/explain-logs-large-redefinitions.md), [a replacement](bugs/replace-beside-second-dead-node.md) and [a slow link](bugs/feed-resends-on-slow-link.md).

The 30 runs of `factd verify` had 924 faults, 149 lasting faults, 32 overloads, 15 splits and 34 recovery procedures, and checked 24,917,918 operations.
`factd verify` reported a violation for 22 of the mutations.

## Separate machines

Five servers of 4 cores, with `--snapshot-log-bytes 1048576`, ran `machine-faults.json` under these faults. A power loss drops all unsynced writes.

| Time | Fault |
| --- | --- |
| 6 to 18 s | Two root voters are partitioned from the other three servers. |
| 28 s | All servers lose power. |
| 55 to 95 s | A root voter loses power, stays down, and returns with an empty disk. |
| 70 s | A second root voter loses power, and restarts beside the dead one. |
| 112 to 120 s | One disk is limited to 40 operations a second. Then all servers lose power. |

One run on each of two builds had no violation and converged, with 10,390,238 and 11,742,259 operations checked.
An HTTP client for each server also read one record and changed it by compare-and-set. No read was outdated, and no version was replaced twice.
The three servers of the minority refused every request that began and ended between 8 and 18 s.
