# R9: unpaired surrogates in names, and gRPC's own RESOURCE_EXHAUSTED

**Found by** an earlier review (a model), from reading.

**Symptom.** The Java SDK sent a name with an unpaired surrogate as another name, with "?". Both SDKs took any RESOURCE_EXHAUSTED as proof
that a change was not applied.

**Cause.** Only keys were checked. gRPC also reports that code for ENHANCE_YOUR_CALM, and for a response above the size limit.

**Fix.** The SDK checks every text of a request. A status counts as a node's refusal only if it has the trailer `factd-recovery-epoch`. By
the same rule, a proxy's HTTP 404 no longer stops a worker or consumer that has been connected.

**Cost.** Not measured: unary requests and conditional writes are checked by reflection.

**Tests.** `FactdClientTest.unpairedSurrogateIsRejectedInEveryName`, `ResponseOriginTest`, and
`test_resource_exhausted_of_grpc_itself_is_no_refusal` in `conformance/test_sdk_faults.py`.
