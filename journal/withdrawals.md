# Withdrawals

## Problem

A failure lived only in the leader's memory and had no notice. After a rate of `N/A`, a cache that followed the documented
recipe kept the old price for ever.

## Options

| Option | Verdict |
| --- | --- |
| A notice with the old version, and no change to the record | A new leader cannot know that it was sent, and consumers drop a version that they have seen. |
| A commit with a failure in place of the value | Replicas answer a current commit without the leader. A retry that succeeds on the same inputs would replace a current commit, and a lagging replica would still answer FAILED. |
| A flag and a version on the stale record | Chosen. |

The flag shares the byte of the stale mark, and the version takes 8 bytes at the end of a withdrawn record. Other records keep
their encoding. The commit stays in the record, so `explain` and stale values work as before.

Only a stale commit is withdrawn. A replica that lacks the withdrawal therefore finds its copy stale after a barrier and asks
the leader, so the lookup path needed no change.

## Wrong guess

The simulation's oracle was first told that no value may come with a withdrawal's version. Fixed seeds failed at once,
because a stale value does. The oracle now checks that value against the preceding commit.

## Left open

A fact that waits for a worker does not fail, so it has no withdrawal. For a deleted input, see [R7](bugs/r7-deleted-input.md).
