# Staged writes escaped token limits and the audit log

**Found by** a design review, and reproduced by an independent tester (both models). A limited writer could store any record under `factd/stage/`, and replace a part that another token then published. A guard that was set
inside a staged write had no audit line.

**Cause.** Every writer might change every key of that prefix, and the node that checked a publication never saw its changes.

**Fix.** A token with prefixes may only put a key of the form `ID/INDEX` with a time to live, or delete it. `Caller` replaces the id, in those keys and in the publication, by a hash of the id and the token. No prefix includes
the parts, not even `f`. The node now reads a stage before it logs it, and only those changes can apply (`staged-write-exhausts-memory.md`), so it gives them to the audit log and to the token's check.

**Not built.** A token's name in the key would have broken the SDK of 0.6.0, and a rotation renames tokens. Refusing guards in a stage would have broken programs that set them there. Tokens without prefixes keep
their ids: they can write any key anyway.

**Cost.** During a rolling upgrade, a limited token's staged write that moves between an old and a new node gets `INVALID_STAGE`, and changes nothing.

**Tests.** `ScopedTokenTest.limitedWriterReachesNoPartOfAnotherToken` and `stagedAdministrativeChangeIsLogged`.
