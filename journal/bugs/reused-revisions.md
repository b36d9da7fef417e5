# After a lossy recovery of 0.3.0 and an upgrade, an invalidation was missed

**Found by** an independent tester (a model), by reading. A developer (a model) reproduced it with processes of both releases.

**Symptom.** Release 0.3.0 lost 200 root entries in a recovery. After the upgrade, an invalidated fact stayed VALID.

**Cause.** That release issued the lost revisions again, so a commit can have a higher validated revision than the root log. Since 0.4.0, the check of a commit skips its keys and functions
if none has changed after that revision. It ends when the log has passed the lost revisions.

| Option | Verdict |
| --- | --- |
| Skip nothing while the commit is ahead of the log | The fact would be VALID again once the log passes it, unless a worker has repaired it. |
| Skip nothing for commits of 0.3.0 | Their encoding is that of 0.4.0. |
| Skip nothing for commits of either release | Chosen. |
| Mark such commits stale when a leader starts | Not built. It misses the facts that the same recovery left VALID through a lost write, once the log has passed them. |
| Start an epoch in every upgrade from format 1 | Every such cluster would recompute all facts, with or without a recovery. |

**Fix.** A new commit has a flag, and only a flagged commit skips anything. Every recovery since 0.4.0 starts an epoch, so the revision of such a commit is never issued again.

**Limit.** A fact that read a lost write was already wrong under 0.3.0, and an upgrade cannot tell. One start with `--trust-disk` begins an epoch, which recomputes every fact.

**Cost.** Until an older commit is replaced, its lookups check its keys and functions, as they do after any later definition. That was not measured.

**Test.** `StalenessCheckTest.invalidationWithAReusedRevisionMakesTheFactStale`.
