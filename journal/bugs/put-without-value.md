# An HTTP put without `value` stored an empty one

**Found by** an independent tester (a model), as a lead.

**Symptom.** `{"put": {"key": "rate"}}`, which JavaScript sends for an undefined value, replaced the rate by an empty value.

**Cause.** Only a null value was refused.

**Fix.** A put needs its value. The same tester saw commands echo control characters from their arguments, so all results and diagnostics now pass one escape.

**Cost.** A client that omits empty values must send `""`.

**Test.** `HttpFramingTest.refusesANullOrMissingValue`, `CommandsTest.neverPrintsControlCharactersOrBinaryValuesAsText`.
