# A link that lost only large messages was never relayed

**Found by** a design review (a model), by reading. A proxy between real transports showed it.

**Symptom.** The bulk lane reconnected without end, and no large message arrived, although a third node reached both ends.

**Cause.** Probes are small and use the control lane, and a frame on any lane counted as an answer.

**Fix.** After two bulk connections have closed while the control lane stayed connected, the link counts as unanswered, and its node is no relay (`BulkFailures`). The link is tried again
after 5 s, which each further failure doubles up to 320 s. The peer still does not count as silent.

**Cost.** After two unrelated resets of bulk connections, messages take one more hop for 5 s or longer.

**Also examined.** An exception would have ended the route table's ticks silently. None is known, and the tick now logs one and continues. Relayed frames share the bound of 128 MiB for each peer
and lane with the relay's own, so relaying does not raise it.

**Tests.** `PeerTransportTest.relaysWhileALinkCarriesOnlySmallMessages`, `BulkFailuresTest`.
