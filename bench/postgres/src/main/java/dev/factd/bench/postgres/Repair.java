package dev.factd.bench.postgres;

import java.util.Arrays;

/** A leased fact with the inputs read so far. Owned by one thread at a time. */
final class Repair {
  private static final long UNREAD = 0;

  final int fact;
  final long leaseToken;
  final int[] references;
  final long[] inputVersions;
  private final long[] inputDigests;
  private byte[] value = {};

  Repair(int fact, long leaseToken, int[] references) {
    this.fact = fact;
    this.leaseToken = leaseToken;
    this.references = references;
    inputVersions = new long[references.length];
    inputDigests = new long[references.length];
  }

  boolean hasInput(int index) {
    return inputVersions[index] != UNREAD;
  }

  boolean hasAllInputs() {
    return Arrays.stream(inputVersions).noneMatch(version -> version == UNREAD);
  }

  void setInput(int index, long version, long digest) {
    inputVersions[index] = version;
    inputDigests[index] = digest;
  }

  void computeValue(StaticGraph graph) {
    value =
        graph.encodeValue(
            ~fact,
            graph
                .model
                .getFunction(fact)
                .computeDigest(fact, /* parameter= */ 0, _ -> inputDigests));
  }

  byte[] getValue() {
    return value;
  }
}
