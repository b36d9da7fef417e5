# Scrapes of the metrics exhausted the heap

**Found by** an independent tester (a model): one node with 512 MiB of heap, 48 shards and 1,000 subscriptions (T22).

**Symptom.** Every scrape timed out, and the node exited after the fourth.

**Cause.** Each scrape built a Micrometer meter for every shard, subscription and metric, 240,000 in all. Abandoned scrapes ran on beside new ones.

**Fix.** The series of a function or subscription cover all shards that the node leads. factd's own series are streamed as text without a registry. Concurrent scrapes share one status, and a node answers 16 at a time.

**Cost.** Those nine metrics have lost the label `shard`. The shipped alerts and dashboard already aggregated it away, and `factd status` still has each shard's figures.

**Tests.** `ScrapeSizeTest` and `MetricsExporterTest`.
