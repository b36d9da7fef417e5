# A healthy node logged "Fail to run ConfigurationChangeDone"

**Found by** a developer (a model), from a lead.

**Symptom.** On real processes, a pause of one node during the demotion of another gave 11 such errors.

**Cause.** SOFAJRaft logs this at ERROR when a leader steps down before its configuration entry has applied. The next leader completes or repeats the change.

**Fix.** The node's log drops that line if its status is "Leader stepped down", as it does for [a refused vote](false-term-error.md). Any other status is still logged.

**Cost.** None.

**Test.** `NonBlockingLogStreamTest.failedConfigurationChangeIsLoggedUnlessItsLeaderSteppedDown`.
