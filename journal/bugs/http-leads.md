# Chunked uploads, pipelining and reflection

**Found by** independent testers (models), who had listed them as leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Eight small chunked POSTs in progress made every other request with a body fail with 429. | Each reserved the largest body size. | A chunked body reserves what has arrived. | `HttpFramingTest.chunkedUploadsCountOnlyTheBytesThatHaveArrived` |
| More than 128 pipelined requests ended the connection. | Netty's default limit | The limit is lifted, since the connection reads only on demand. | `HttpFramingTest.appliesManyPipelinedRequests` |
| A reflection stream survived the revocation of its token. | The library's service knows no grant. | The interceptor checks each request of it. | `SecureClusterTest.addsAndRevokesATokenWithoutARestart` |

`POST /v1/request-ids` needs no content type. It has no body and changes nothing, so only the manual changed. `node wait` with a wrong CA waits as documented, and prints the cause each time.

**Cost.** A chunked body can be refused after a part of it has arrived.
