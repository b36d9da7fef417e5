# N69: invalid credentials replaced valid ones

**Found by** an independent tester (a model).

**Symptom.** A certificate with another key was loaded, and new connections failed. A truncated `ca.pem` broke relays and HTTP notice streams.

**Cause.** Nothing compared the key with the certificate. The node's own clients read the operator's file again.

**Fix.** A test signature must verify before a key is used. The node's clients read a copy of the last valid authorities in its scratch directory.

**Cost.** One signature for each load, and one file in the scratch directory.

**Test.** `CredentialFilesTest.aNodeRefusesACertificateWithAnotherKey` and `theNodesOwnClientsKeepTheLastValidAuthorities`.
