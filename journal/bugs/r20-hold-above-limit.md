# R20: `hold set` accepted more than 16 s

**Found by** a model that reviewed the code.

**Symptom.** The command succeeded, although no write is held for that long.

**Cause.** The server silently uses the smaller of the policy and its own limit.

**Fix.** The command refuses a duration above `Limits.MAX_HOLD_MILLIS`. The API still takes any limit, because a policy is only an upper bound.

**Cost.** A script that passed a longer duration now fails with status 2.

**Test.** `CommandsTest`, in the test of evidence commands.
