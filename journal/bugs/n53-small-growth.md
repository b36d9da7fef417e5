# N53: values that grew in small steps killed all nodes

**Found by** an independent tester (a model). Each round lengthened 50,000 records by a tenth.

**Cause.** Growth of up to an eighth was exempt at every level, any number of times. Nothing counted bytes: a node only knew whether another had reported a shortage.

**Fix.** `MemoryAdmission` admits each write, define and result by the bytes that it adds, against the headroom of the fullest node. Every kind of growth has a level,
up to 93% for a few bytes. New function names, whose rows are permanent, have one too. Admitted bytes count until five heartbeats after they have applied, and once for each
node, since all nodes admit at the same time.

**Cost.** A put reads its key's row on the node that receives it. Near a level, a burst is refused in part. At 93%, even a value that is one byte longer is refused.

**Tests.** `MemoryAdmissionTest.valuesThatGrowInSmallStepsAreRefusedAndDeletesEndTheShortage` and `writesWithinOneHeartbeatShareTheFreeMemory`.
