# A write of a former and a present input left a fact unrepaired

**Found by** the simulation, with a new seed, before any release had the fault.

**Symptom.** A fact stayed STALE, with no repair and no notice, until a lookup or `explain` named it. Lookups were right.

**Cause.** The index of unlogged runs may return removed postings, so the search of a former input found the fact. A new shortcut then tested only that key, and dropped the fact.
The search of the revision's next key, a present input, skipped the fact as already visited.

**Fix.** A fact that later keys would skip is checked for all its keys. The search of a function forgets the visited groups, which a key with the same prefix may have reached.

**Cost.** One probe of a set that is usually empty, for each candidate that the shortcut would drop.

**Test.** `FormerInputSearchTest`, which fails without the fix for one order of the keys.
