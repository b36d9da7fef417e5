# `GET /v1/repairs` refused `is_continuation`

**Found by** an independent tester (a model).

**Cause and fix.** The route's list of parameters lacked that documented one, and now has it. There is no cost.

**Test.** `RepairInspectionTest` sends it.
