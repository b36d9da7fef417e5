# A node that ran out of heap was not restarted

**Found by** two independent testers (models).

**Cause.** `-XX:+ExitOnOutOfMemoryError` exits with 3, which is also the status of a dropped node. The systemd unit does not restart after it.

**Fix.** The JVM first runs `kill -9` on itself. Another status for dropped nodes would break every supervisor that was set up for 0.6.0, and `-XX:+CrashOnOutOfMemoryError` lets the other threads run while it writes its report.

**Cost.** A process that cannot start `/bin/sh`, or that is process 1 of a container, still exits with 3.

**Test.** `JavaProcessTest.exhaustedHeapEndsTheProcessLikeAKill`.
