# A route changed twice in every tick

**Found by** a developer (a model), in the log of a `factd verify` run on a machine with a load average above 300.

**Symptom.** A node logged "relaying through node 1" and "use the direct link again" 20 times a second each, while a peer stalled.

**Cause.** The newest answered probe had come through a relay, and was more than a second old. Each tick chose that relay as the best path, and then left it as too old.

**Fix.** A tick chooses no hop whose newest reply is that old.

**Cost.** None: the route after each tick is the same.

**Test.** `RouteTableTest.lateReplyThroughARelayDoesNotMakeTheRouteFlap`.
