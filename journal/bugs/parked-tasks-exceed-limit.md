# Readers of a slow input exhausted the heap, or stopped other repairs

**Found by** an independent tester (a model), on a real node with a heap of 256 MiB.

**Symptom.** One put made 230,400 quotes read a model whose run took minutes. The node exited with `OutOfMemoryError`. With 60,000 such readers, the facts of other functions stayed STALE until the model returned.

**Cause.** A task is admitted with a weight of one. A parked run raises that to seven, which needs no room. Only FAILED and blocked tasks were evicted, and a reader of an input that is being repaired is neither.

**Fix.** Above 17/16 of the limit, a parked task ends instead of starting its first wait, and a pass finds the fact again when there is room. That leaves the reserves of lookups and of small functions free.
A task that has waited once stays, so a function with many consecutive reads still finishes. The record of an ended fact without a value says that it may inherit keys.

**The same mistake elsewhere.** A task ended if its own weight had used up its function's reserve. Its end freed the reserve, so a pass started another at once, for ever. The reserve is now judged without that task.

**Cost.** Past the limit, the runs of ended tasks are repeated. While such facts have no value, every wait covers them, and a listing of dependents cannot tell.

**Left.** A task that another one waits for never ends in this way. Its request has reserved four of its ten units. Such readers, or the reserves of many functions, can still fill the highest level, and stop other repairs until the input returns.

**Tests.** `SlowInputWindowTest`.
