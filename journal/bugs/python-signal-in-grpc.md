# A signal during a Python call could hang the process

**Found by** an independent tester (a model).

**Symptom.** The main thread published values and made unary calls. After SIGTERM, 6 of 300 processes whose handler closed
the client and called `sys.exit` never ended, and their last value was not stored.

**Cause.** The SDK protected only its own locks from signal handlers. gRPC's locks are `Condition`s, which `SystemExit` can
leave held, and a flush inside the handler waited for a gRPC thread that needed the interrupted call's lock.

**Fix.** The main thread, which alone runs signal handlers, gives each unary call to another thread and waits on a
`SimpleQueue`. An exception during that wait cancels the call.

**Cost.** One idle thread in each process, and two thread switches for each call of the main thread.

**Tests.** `test_main_thread_runs_no_grpc_code_during_a_call` and `test_interrupted_call_ends_its_attempt` in
`conformance/test_python_close.py`. The tester's script passes with 400 of 400 processes.
