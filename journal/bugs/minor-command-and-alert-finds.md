# Four minor faults of commands and alerts

**Found by** an independent tester (a model) that used the product as its manual describes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `worker list` showed leases of idle workers for minutes. | A stream without leases has no heartbeats, and the listing took the highest count in any stream's last message. | A count expires with the lease duration, so it can be 10 s old. A further message on each idle stream would cost more than the listing is worth. | `WorkerSessionTest` |
| All facts of a function were FAILED, and only a warning fired, after 10 minutes. | No critical rule covered FAILED facts. | `FactdManyFactsFailed` | `packaging/alerts-test.yml` |
| `export --output ev.xlsx` wrote JSON Lines. | An unknown extension selects that format. | The extension of a spreadsheet is refused, unless `--format` is given. | `CommandsTest` |
| `source wait` with a misspelled name printed nothing. | It waits for a source's first start, and named the cause only at its timeout. | It names that wait at once. | `CommandsTest` |
