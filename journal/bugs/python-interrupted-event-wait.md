# An interrupted Python wait blocked `close` for ever, or replaced the exception

**Found by** a developer (a model), by reading. An independent reviewer (a model) confirmed it with an interrupt at each call of the wait. It was not shown with real signals.

**Symptom.** At 2 of 20 points of `wait_for_termination`, the caller got `RuntimeError: release unlocked lock` instead of `KeyboardInterrupt`. After an interrupt at another, `close` never returned.
It also hung after an interrupt in the backoff of a refused lookup, or in an earlier `close`.

**Cause.** These calls used `threading.Event` on the caller's thread. Its `Condition` has [the race of a flush](python-interrupted-flush.md), and runs Python code after it has acquired its lock, so an exception can leave that held.

**Fix.** They use `SignalSafeEvent`, which has no shared lock.

**Cost.** None: `threading.Event` also allocates a lock for each wait.

**Test.** `test_interrupt_at_any_point_of_a_wait_reaches_the_caller` in `conformance/test_python_close.py`.
