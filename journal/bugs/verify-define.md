# `factd verify` failed on a define with an unknown outcome

**Found by** a run of `VerifyTest` on a loaded machine.

**How it showed.** "Seed 1 failed: the change may have been applied: ABORTED: base_revision 369 is older than the last sweep of tombstones".

**Cause.** The SDK no longer renews the base revision of a define that may have been applied, since the fact may have been deleted meanwhile.
`factd verify` sweeps every 2 s, and its clients took that unknown outcome as a failure of the run.

**Fix.** They own their keys, so they repeat the define within its original timeout. `factd bench` does the same for its transient facts.

**Cost.** None for servers and SDKs. In these two commands, a define with an unknown outcome takes further attempts, within the same timeout.

**Test.** `DefineRetriesTest`. The failure itself was seen once, and was not forced on real processes.
