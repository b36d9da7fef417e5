# Define on read

## Problem

A caller could define a missing quote after NOT_FOUND, but the quote stayed STALE until someone also defined its intermediate facts.

## Options

| Option | Why not |
| --- | --- |
| Key patterns with definition templates | A second language in the server, and the function already knows its inputs. |
| The function calls `Define` through a client | No lease fences it, and every worker needs a writer's token. |
| Park the read, and define the input meanwhile | The reader first sees an undefined input, which withdraws its value. |
| **Hold the read until its inputs exist** | Chosen. |

`DefiningReads` checks the lease after a barrier and a leadership check, and uses that revision as the `base_revision` of the `Define`, so it undoes no later
delete. It then runs a `DefiningLookup`, as a client's lookup does. Only a key that is NOT_FOUND needs the prefix: otherwise `disable` would fail a
reader whenever its input happened to be stale. After a temporary refusal the lease ends, because held leases would stop the repairs that end an overload.

A parked reader does not run, so nothing would define its input again after a delete. A flag in the attempt would be lost at an election. Instead,
a task whose input is undefined, and has an enabled prefix, runs once more. A function without a definition for it costs one extra run.

The prefixes are evidence records, like guards, so snapshots, backups and the log needed no new format. A lookup or a read without definitions pays one comparison.

## Tests

`DefineOnReadTest`, a conformance case, and 3 in 13 simulation seeds. Their oracle treats a read's definition as a `Define` with an unknown outcome,
so only the scenario checks the fence.

## Open

Lazy repair and the eviction of unread facts. `StreamLookups` accepts no definitions.
