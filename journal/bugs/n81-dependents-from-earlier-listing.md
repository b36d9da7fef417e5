# N81: `dependents` answered from the candidates of an earlier listing

**Found by** two independent testers (models).

**Symptom.** A listing had 4,057 of 60,000 dependents, and no error.

**Cause.** A first page refreshed the cached candidates only if it used the index. During a scan it did not, and the later pages used the old ones.

**Fix.** Every first page discards the candidates. Any set that was collected after the listing began has each fact that matches throughout.

**Cost.** Concurrent listings of one key repeat the search for candidates.

**Test.** `ListingCompletenessTest.listingThatStartsDuringAScanIgnoresTheCandidatesOfAnEarlierOne`.
