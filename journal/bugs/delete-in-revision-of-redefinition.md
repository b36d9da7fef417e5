# K87: a delete in the revision of a redefinition had no notice

**Found by** the developers (models), who had documented it.

**Symptom.** A fact was deleted and redefined in one write, or in two that shared a revision. Subscribers got no delete, and the fact kept its old value until its next commit.

**Cause.** A redefinition's row names the last delete before it, but took that only from the published row.

**Fix.** It takes it from the latest row of the entry. The shard then logs the delete and the new definition, as it does for two revisions.

**Cost.** This changes how an entry applies, so it starts at feature level 1.

**Test.** `OverwrittenDeleteTest.deleteInTheRevisionOfARedefinitionHasANotice`.
