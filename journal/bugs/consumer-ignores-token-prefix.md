# A consumer received values outside its token's prefix

**Found by** an independent tester (a model). A token with `--prefix quote/ --subscription feed` consumed a `feed` that a wider token had created, and read the values of all facts over gRPC and HTTP.

**Cause.** `Consume` checked only the subscription's name. Only the shard knows its prefix.

**Fix.** A `ConsumerSession` carries the token's check, and the shard leader runs it whenever it gives a feed its consumers. A check at the start of the stream would miss a subscription that is deleted and created again.
Filtering the notices was rejected: the consumer would acknowledge notices that nobody has seen. The token may still delete the subscription, so that it can create a narrower one.

**Cost.** Such a consumer now ends with `PERMISSION_DENIED`.

**Test.** `TokenLimitsTest` calls every method and route with each kind of limit, inside and outside of it. It learns the methods and routes from the node, so one without a case fails it.
