# The error for a damaged `node.properties` named no file

**Found by** an independent tester (a model), by reading.

**Symptom and cause.** Invalid UTF-8 or an invalid escape in that file stopped the node with the JDK's message alone, such as "Input length = 1".

**Fix.** The error names the file. It has no cost.

**Test.** `DataDirectoryTest.namesAnUndecodableIdentityFile`.
