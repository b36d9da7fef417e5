# T42: beside a feed, a former reader of a guarded prefix stayed blocked for a minute

**Found by** the developers (models), as the cost of [the first fix](guard-blocks-predicted-input.md).

**Symptom.** A write switched a fact to unguarded evidence. The fact stayed `INPUT_GUARDED` for up to 60 s, if any guarded fact of its shard read a feed.

**Cause.** A shard had one timer for all changes, which the feed kept from expiring.

**Fix.** `GuardRecheck` also has a timer for each changed key, with the guarded facts that depend on it. They run 1.5 s after that key's last change. If the feed's own value ends the need for the guarded record,
only a run shows that. Those runs are now 5 s apart, plus 10 ms for each stale fact of the shard, up to 60 s. They [hold no writes](blocked-readers-hold-writes.md).

**Cost.** More runs that cannot commit: under a feed, at most 100 a second in a shard with up to 5,500 stale facts. The timers cover 1,024 keys with 1,024 facts each, and 16,384 facts in all. Other facts wait for the shard's timer.

**Tests.** `GuardTest.switchEndsABlockBesideAFeed` and `feedThatEndsABlockIsNoticedWithinSeconds`. `feedThatEndsABlockIsNoticedAsSoonAsASingleWrite` is expected to fail.
