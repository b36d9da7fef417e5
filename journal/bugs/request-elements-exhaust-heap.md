# One lookup of 16 MB stopped a node

**Found by** a design review, and reproduced by an independent tester (both models). A `Lookup` with 8 million empty definitions ended each node with a heap of 512 MiB that it was sent to.

**Cause.** gRPC limits a message's size, but two bytes can become an object. Every count was checked after decoding, and the budget of unfinished requests counted encoded bytes. The same held for
every repeated field, for the unknown fields of the reflection service, and for HTTP, whose budget of 128 MiB of bodies ignored the heap and the JSON tree.

**Fix.** `ElementCounter` walks the tags of a request of 32 KiB or more by its descriptor, and allocates nothing for an element. `RequestDecoder` refuses a field with over 65,536 elements, and reserves the
estimated heap before it decodes, for every service and also for compressed messages. `DecodedSizes` gives the node's admission the same estimate, and a lookup's long keys count as several.
HTTP counts a body's tokens first, and its budget follows the heap.

Ending a `StreamWrites` call for one bad write would make the outcome of its other writes unknown, and the SDK would send the same message again. `RefusedWrites` therefore reads only the sequences, and refuses each write.

The first version still let the test's node run out of heap in one of five runs, under four concurrent hellos of 16,384 functions and messages of 65,536 results. A worker's offers stay for as long as its stream, and now have a
budget of a twelfth of the heap. An element that is a request by itself counts as 512 bytes, since it also becomes a task and a response, and a value of about 1 MiB counts twice, for its page in ZGC.
All decoders together get what one request may take, until the handler returns. A worker's message may take half of that.

**Not built.** Refusing at each field's own limit of 16,384 would have replaced the node's precise errors, and its refusals of single keys. Decoding into flat structures would avoid the objects, but would touch every handler.

**Cost.** A large request is read twice: counting took 60 ns for a put of 50 bytes, beside 130 ns for decoding it. On a small heap, a legal request with very many elements gets `OVERLOADED` for good: at 256 MiB, that is a define with over about 240,000 input hints, or a message with over 15 values of 1 MiB, or 7 from a worker.
Fewer large batches fit into the budget of unfinished requests.

**Left.** Stream messages that have arrived in part are still not counted; see `partial-requests.md`. A scrape of `/metrics` is not reserved by its response: with 4,096 functions of 1 KiB names, it exhausted the test's heap. Requests below 32 KiB are decoded without a reservation.

**Test.** `RequestLimitsTest` sends every gRPC method and HTTP route its largest requests, and those past each limit, at 256 MiB. It learns the methods and routes from the node, so one without a case fails it. It also found
that scans accepted a prefix past the documented limit.
