# N1: one write with a nested unknown field stopped every node

**Found by** a design review (a model), from reading, and then reproduced on real processes.

**Symptom.** A valid write of 212 bytes, with an unknown group field 99 levels deep, stopped all nodes with "undecodable root entry".
They stopped again at each restart.

**Cause.** The node kept unknown fields and logged the client's message. In a `RootEntry` it is two levels deeper, past protobuf's
recursion limit of 100. The entry was first parsed after its commit. The `NodeInfo` of `node add` took the same path.

**Fix.**
- The gRPC marshaller of every call discards unknown fields (`MessageDecoder`). Known fields are not recursive, so the depth is bounded.
- The root leader decodes each entry before it appends it, and leaves out what does not decode (`RootEntries`). Shard entries have their
  own encoding, which holds no message of a client.
- Stored entries are decoded with a limit of 110 levels, so a directory that has such an entry starts, and applies the write. Stored
  layouts lose their unknown fields when they are read.

**Cost.** The root leader parses each entry twice. Requests are parsed from gRPC's stream, without its reused buffer. Neither was measured.

**Tests.** `MutatedRequestTest` sends seeded requests of every call to a process, and restarts it. `RootLeaderTest` has the leader's
check and the stored entry.
