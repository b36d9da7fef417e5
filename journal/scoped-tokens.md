# Limited tokens and the audit log

## Problem

The token that a rate feed needs could set function version 99, which made every quote STALE. A subscriber's could delete the audit subscription. Neither was logged.

## Where the limits are

| Option | Result |
| --- | --- |
| A file of limits by token name | The documented rotation renames `writer.token` to `writer-old.token`, which would remove its limits. |
| Lines after the token in its file | Every client reads the whole file as the token. |
| In the root log | Changes without copying files, but needs a format, a bootstrap and a rule for restores. |
| In the token's text | Chosen. The stored hash covers them, so they cannot be edited, lost or left behind. |

A prefix limits reads too. A token that is called limited and can export every price would surprise. Scans filter instead of refusing, because a source with two tables scans their
common prefix. A lookup stream refuses single keys, because the SDK puts several callers' keys into one request.

The node that receives a staged write cannot see its changes, and checking the parts at upload would miss a part that another token has stored. So the node adds the token's prefixes
to the publishing write, and every node checks them at apply.

## Deploying

Writers of existing directories must keep deploying, also after a rotation, so this is a property of the directory. The first idea was "writers deploy unless `deployer.token` exists".
But deleting that file is how one revokes it, which would have given every writer the right. The policy is therefore a file. If it is missing, a deployer's token selects the strict policy.

## The log

A request is logged before it runs and its outcome afterwards, since a node can fail in between. It is the node's ordinary log, not a replicated one: the root log has no token names, and
subscriptions do not pass through it.
