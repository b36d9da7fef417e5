# A running node loaded another cluster's `ca.pem`

**Found by** an independent tester (a model), who attacked the fix of N69.

**Symptom.** The node logged no error. Its peer connections failed when they next had to be opened.

**Cause.** Certificate and authority were compared only when the certificate changed.

**Fix.** A new `ca.pem` must cover the certificate in use, or the one in `node.pem`. The second case lets both files change together, also after an expiry.

**Cost.** None.

**Test.** `SecureClusterTest.keepsItsAuthorityWhileTheFileDoesNotCoverItsCertificate`. `CredentialFilesTest.aNodeLoadsAnAuthorityThatArrivesWithItsCertificate` guards the second case.
