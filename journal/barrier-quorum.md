# The barrier counts Raft's voters

## Problem

Barriers and the stable revision counted the layout's voters. Commits and the rejoin rule counted the root log's voters, which a demotion changes.

Node 2 is cut off and demoted. Node 1 is suspended, and a new process rejoins as node 1 through node 0 alone. The old process resumes beside node 2.
The two are a majority of the layout, and neither has heard of the new process. On real processes both returned 9 of 9 facts as VALID after an
acknowledged write had superseded them. Fences cannot help, because only node 0 has one.

## Options

| Option | Verdict |
| --- | --- |
| A rejoin waits for demoted nodes too | Demotion exists so that it does not. |
| Require majorities of both the layout and the log | The smallest change, but it keeps two authorities. |
| Count the requester's committed voters | Node 2 has never heard of its demotion, so it still passes. |
| Each reply names its sender's committed voters | The old process may have acknowledged the demotion without learning that it committed. |
| Each reply names the last configuration in its sender's log | A node whose state machine lags then vouches for voters that did not make the older revisions stable. |
| **Each reply names every voter set from its sender's applied configuration to the end of its log** | Chosen. |

## Rules

1. A revision is stable when a majority of one committed voter set has received it. That set is the one at the revision, or a later one.
   Entries also spread outside the log, so their sender includes its set.
2. A round completes with senders that include a majority of each of the requester's sets, and of each of their own.
   It takes the highest revision that the voters among them have received.
3. A replica that has accepted a snapshot does not count until its state machine has it. A snapshot omits the configurations before it.
4. A leadership check needs a majority of each of the leader's own sets.
5. When a node learns of a replaced process, it discards its open rounds. With five voters, the old process can reply before the voter that knows its successor.

## Argument

Number the committed voter sets V1, V2 and so on. Let revision r be stable in Vm before a round starts. Take a counted sender that has applied Vk.

- If k > m, that sender has received r.
- If k = m, the round has a majority of Vm, and one of them has received r.
- If k < m, a majority of Vk had the change to Vk+1 in its log before the round started. One of them is counted. It has either applied a later set, or it names Vk+1.
  The argument continues with that set.

The round so has a majority of every set that the rejoin of a counted sender's successor could have used. One member of that majority has the fence, and rule 5 applies.

This is an argument, and no model checker has seen it.

## Cost

While a node is demoted, lookups need both remaining voters of three, as writes already did. A reply has 7 more bytes with three voters.
A change of the layout no longer restarts the open rounds.

The simulation's oracle took the minority side from the layout, so it could not have found this fault. It now takes it from the committed voters.

## Tests

`BarrierQuorumTest`, `BarrierFenceTest`, `VoterRepliesTest` and `EvidenceFeedTest.entryFromAPeerNeedsAMajorityOfTheVotersThatCameWithIt`.
