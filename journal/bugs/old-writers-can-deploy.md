# Writers of an old credentials directory could set function versions

**Found by** the project's own manual, which described the exception. A writer token from 0.5.0 or earlier could make every fact of a function STALE.

**Cause.** The file `writer-policy`, and a line of `token-hashes` without a name, gave such writers the deployer's role, so that old programs kept working.

**Fix.** Both are deleted, and a token has one role. A node still loads the line `writer,deployer` that 0.6.0 wrote, as a writer.

**Cost.** A program that deploys with a writer token needs `deployer.token`.

**Tests.** `TokenFilesTest.writerOfAnOldDirectoryDoesNotDeploy` and `writerInAnOldHashFileIsAcceptedAndDoesNotDeploy`. They replace three tests that asserted the exception.
