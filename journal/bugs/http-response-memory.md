# HTTP responses exhausted the heap, or the budget for good

**Found by** an independent tester (a model).

**Symptom.** Two concurrent reads of 30 MiB ended a node with a heap of 1 GiB. Five clients that stopped reading made it refuse all larger reads, with no time limit.

**Cause.** A response was formatted whole, and copied twice, before the budget saw it. JSON is up to 6 times as large as the message. A write had no timeout.

**Fix.** The budget counts the message, and the JSON goes out in chunks while it is formatted. Events of a notice stream do too. A chunk that stays unread for 60 s ends the connection.
A notice stream gets 10 minutes, because a subscriber may stop reading while it handles an event, and cannot acknowledge after its stream has ended.

**Cost.** A response above 32,768 characters has no `Content-Length`.

**Test.** `HttpResponseTest`.
