# After a lossy recovery of 0.3.0 and an upgrade, an invalidation is missed

**Found by** an independent tester (a model), by reading. A developer (a model) reproduced it with processes of both releases. **It is open.**

**Symptom.** Release 0.3.0 lost 200 root entries in a recovery. After the upgrade, an invalidated fact stayed VALID.

**Cause.** That release issued the lost revisions again, so a commit can have a higher validated revision than the root log. Since 0.4.0, the check of a commit skips its keys and functions
if none has changed after that revision. It ends when the log has passed the lost revisions.

| Option | Verdict |
| --- | --- |
| Skip nothing while the commit is ahead of the log | The fact would be VALID again once the log passes it, unless a worker has repaired it. |
| Skip nothing for commits of 0.3.0 | Their encoding is the same. |
| Mark such commits stale when a leader starts | Not built. It misses the facts that the same recovery left VALID through a lost write, once the log has passed them. |
| Start an epoch in every upgrade from format 1 | Every such cluster would recompute all facts, with or without a recovery. |

**Remedy.** One start with `--trust-disk` after the upgrade begins an epoch, which recomputes every fact.

**Cost.** None, because nothing has changed.

**Test.** `StalenessCheckTest.invalidationWithAReusedRevisionMakesTheFactStale` is expected to fail.
