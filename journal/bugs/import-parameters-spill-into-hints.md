# An import stored the parameter `1` for an unquoted `1,299.00`

**Found by** an independent tester (a model), who attacked the fix of N62.

**Symptom.** Below the header `key,function,parameters,fact_hints`, rows omitted their empty hints. In one, `299.00` moved to the hints, and the exit status was 0.

**Cause.** Rows that omit optional cells counted as having all of them.

**Fix.** Only the first optional cell may be omitted without a sign. A file with both shorter and longer rows is ambiguous, unless tabs separate its cells.

**Cost.** A correct file that omits its empty hints now needs `--allow-uneven-rows`. The error says so.

**Test.** `AmbiguousFileTest.refusesParametersThatMayHaveSpilledIntoTheHints`.
