# The sink repeated one transaction for ever under a low quota

**Found by** an independent tester (a model).

**Symptom.** At `producer_byte_rate=100000`, the topic had none of 3,000 facts (12 MB) after 190 s.

**Cause.** A transaction had up to 16 MiB, Kafka ends one after 60 s, and each retry built the same one.

**Fix.** After a commit of over 10 s, successful or not, the limit is a quarter of that transaction. It doubles after each full transaction that takes under 2.5 s.

**Cost.** After an outage of Kafka, up to ten transactions are smaller.

**Test.** `TransactionLimitTest`.
