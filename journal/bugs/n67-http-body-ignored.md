# N67: HTTP ignored the body of a request that takes none

**Found by** an independent tester (a model).

**Symptom.** A DELETE with `{"version": 12345}` deleted unconditionally, and so did a truncated one. A subscription was created without the options in
its body.

**Cause.** The body was discarded after the handler had run.

**Fix.** Each route says whether it has a body. For any other, the gateway reads the request to its end first, and refuses a body.

**Cost.** A client that sends `{}` with such a request now gets 400.

**Test.** `HttpFramingTest.routeWithoutABodyRefusesOneBeforeItRuns`.
