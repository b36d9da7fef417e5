# A blocked batch reader kept outdated keys, so listings omitted it

**Found by** a developer (a model), by reading [the change to partial waits](partial-waits-never-end.md). Scenario tests confirmed it.

**Symptom.** A total reads a price and a cost at once, and fails through the price. The cost then starts to read `vat`. `factd dependents vat` listed the cost, but neither
listed the total nor reported it as unknown. A wait uses the same keys.

**Causes.** The keys of a batch were replaced only when every input was VALID or blocked. Otherwise the earlier ones stayed, and counted as complete. That is right only while an update
is on its way. None came if the task limit had left an input out of the wait, or if the task's hints had been evicted. A wait that had once been partial also ignored all updates whenever the
limit was reached again. And a deleted input joined the wait again at each revision, because references were compared by identity.

**Fix.** The keys are unknown while any input is neither requested nor watched. A watch stops being partial once it has requested all inputs. The keys of blocked inputs are updated without the hints.

**Cost.** In those states a listing says that it cannot tell, and a wait does not count the reader as a FAILED dependent.

**Left.** An input that the limit has left out, and that needs an undefined fact, withdraws the reader only when there is room. Requesting the inputs in turn would rebuild their evicted tasks
for as long as the limit is reached, for every such reader.

**Tests.** `BatchReadWindowTest`.
