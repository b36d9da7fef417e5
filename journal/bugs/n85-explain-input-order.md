# N85: `explain` listed inputs in the order of the hints

**Found by** an independent tester (a model).

**Symptom.** The order differed from that of the function's reads.

**Cause.** A result named only the unread inputs, so the server kept the lease's order.

**Fix.** A result has `read_order` if the reads did not ascend. Both SDKs and the TypeScript example send it.

**Cost.** A protocol field. A worker of 0.4.0 keeps the lease's order. So does a commit from before an upgrade, until its function runs again: 0.4.0 never recorded the order of the reads.

**Test.** `test_explain_lists_inputs_in_the_order_of_the_reads` in the conformance suite, for both SDKs.
