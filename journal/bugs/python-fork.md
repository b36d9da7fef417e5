# A Python client after a fork

Children of a prefork server shared the parent's client id. Each sent sequence 1, so the cluster acknowledged all but the
first as retries, and stored nothing. If the parent had connected, children crashed or hung instead, even with a new client.

## What gRPC tolerates

A loop made one call with grpcio 1.71 and 1.80, forked, and made a call on a new channel in the child.

| Parent's state at the fork | Children that succeeded |
| --- | --- |
| Channel open, with `GRPC_ENABLE_FORK_SUPPORT` unset, 0 or 1 | None |
| Channel just closed | 22 of 40 |
| Channel closed 50 ms earlier, so that gRPC's native threads had ended | All 392 |

My first fix closed the channels in an `os.register_at_fork` hook, and a third of the children still crashed. gRPC shuts down
on a background thread, and Python has no call that waits for it. The hook now polls the thread names in `/proc`. One clean
listing is no proof: once in 300 forks, the next listing showed a gRPC thread again. So it needs three in a row.

## Options

| Option | Result |
| --- | --- |
| Raise in every child | Safe, but a module-level client that made one call would disable every child of a prefork server. |
| Close the parent's channels, and give the child a new writer | Chosen. A fork, the child's write and the parent's read took 26 to 40 ms together, on a shared machine. |
| Also close a worker's channels | A function that forks would lose its lease in every run. Such a child is refused instead. |

A fork in C, as by uWSGI, runs no hook, and another tester (a model) lost writes again that way. Every call now also compares
the process id.

`conformance/test_python_processes.py` has the tests.

## Two related slips

An exit dropped a publisher's unsent values without a message. It now flushes. `atexit` does not run in a `multiprocessing`
child, so the handler is a `multiprocessing.util.Finalize`.

A `str` is an `Iterable[str]`, so `get_all("rate")` read four keys. All five calls that take several keys now raise `TypeError`.
