# A backup during heavy overwrites exhausted the heap

**Found by** an independent tester (a model), on one real node with 512 MiB of heap, 2,600 MiB of off-heap records, and overwrites of 100 MiB a second.

**Symptom.** The node exited with `OutOfMemoryError` during `factd backup create`.

**Cause.** A backup opens all captures at once, and a node with fewer than eight cores compressed one at a time. A waiting capture keeps the original of each overwritten record on the heap, and only its write releases them.

**Fix.** A capture stops waiting once its originals exceed an equal share of 1/32 of the heap, and 1 MiB. The tester's script failed before the fix, and passed after it.

**Rejected by reasoning.** Failing the capture: such a cluster would never get a backup.

**Test.** `CompressionLimiterTest`.

**Cost.** Under such a load, a backup uses more cores.

**Later** the originals got [a budget](snapshot-originals-exhaust-heap.md).
