# N73: an export never had a definition's hints

**Found by** an independent tester (a model).

**Symptom.** The two hint columns were always empty.

**Cause.** A scan returned definitions without hints. The unit test passed hints directly to the writer.

**Fix.** A scan with `include_hints` returns the stored inputs, which are the hints until the first commit replaces them. The export sets it.

**Cost.** A protocol field, and `scanDefinitions` in the Java SDK. An export of computed facts is larger.

**Test.** `CommandsTest.exportHasTheHintsOfADefinition`.
