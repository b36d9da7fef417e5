# R11: the second of two keys with one hash shared the first's function version

**Found by** the developers, who had documented it.

**Symptom.** A function whose name had the hash of another function got that function's version, so its own workers got no leases.

**Cause.** The function's row was read by its hash, and its name was not compared.

**Fix.** `EvidenceTable.findFunctionRecord` compares the name. The second function has version 1.

The documented sharing of an input's failure no longer occurred: requests for inputs are matched by their full keys. It now has a test, which also passes without a change.

**Cost.** None.

**Tests.** `HashCollisionTest.secondFunctionDoesNotGetTheVersionOfTheFirst` and `readerOfUndefinedSecondFactDoesNotShareTheFailureOfTheFirst`.
