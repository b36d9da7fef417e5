# N16: a node that was lost during a split could never be replaced

**Found by.** an independent tester (a model), on real processes.

**Symptom.** `factd node replace` never returned, the splits stopped, and a restarted survivor never became ready.

**Cause.** The new shard needed all its replicas to be founded, as after a restart. Without a leader it could neither demote nor move the dead one.

**Fix.** A node that sees a shard appear while it runs has never voted in that shard, so it has nothing to ask. After 6 s it ends its query rounds, and a majority of such nodes
elects a leader. The dead replica is then demoted and moved like any other. The Spin model has this as `FOUNDING`, and finds a violation if a restarted node does so too.

**Failed attempt.** Skipping the rounds at once stalled 9 of the first 8,000 seeds from 10,001. A voter that restarted before it had opened the shard was still
empty, so one lost disk made a majority of empty voters. With the delay, only a node that is about to be demoted is left out.

**Rejected.** Placing the shard again. The planner cannot know that it was never founded, so two logs could exist under one group id, and a returning node could not tell
which one its files belong to.

**Cost.** None. If one node of the new shard fails and another restarts within 7 s, the shard waits as [every group does](r16-restart-beside-failed-node.md).

**Test.** `MembershipStepFaultTest`, with a kill after each step of a split.
