# One delayed commit request made the sink lose notices

**Found by** an independent tester (a model), with Kafka 3.9.1, and with 4.4.0 at `transaction.version=0`.

**Symptom.** A connection stalled with a commit request in it, which arrived during a later transaction. The topic kept the old rate for 1,292 of 2,000 quotes, with no lag and no warning.

**Cause.** Below transaction version 2, all transactions of a producer have one epoch, so the late request committed the first part of the later one. That part had the state record, which claimed the versions of the rest.

**Options.** Sending the state last would turn the loss into old versions after newer ones, and a late abort would still drop a first part. Requiring version 2 would exclude every Kafka 3.

**Fix.** The producer repeats a request only after it has closed the connection of the first attempt. So if its count of closed connections rises while it ends a transaction, the term ends before the next one begins.
The next term has a new epoch, which the late request lacks.

**Cost.** Any connection that closes in that round trip restarts the instance, on every version of Kafka. That takes about 2 s, and an interrupted synchronization starts again.
A first version flushed the producer before that round trip, which made an outage beside a cut-off broker 60 s longer. The sink now waits for its sends for at most 60 s, which adds `linger.ms` (5 ms) to a transaction.

**Tests.** `TopicWriterTest`, with a mock producer.
