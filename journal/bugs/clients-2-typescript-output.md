# The TypeScript subscriber acknowledged notices that it had not printed

**Found by** an independent tester (a model), on real processes.

**Symptom.** With a slow reader and SIGTERM, 529 of 5,000 notices were printed, and the others were lost.

**Cause.** Node.js queues writes to a full pipe in memory, and the example acknowledged right after `console.log`.

**Fix.** It waits for the callback of the write.

**Cost.** None.

**Tests.** `examples/typescript/src/subscriber.test.ts`.
