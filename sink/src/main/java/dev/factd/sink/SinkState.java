package dev.factd.sink;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.factd.protocol.Slots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * What a topic has received. Each transaction logs it to the state topic, so a new instance repeats
 * no record, although factd repeats unacknowledged notices.
 *
 * <p>It has the last published version of each slot. The versions of a slot increase through
 * splits, whereas a parent shard and its child reuse each other's. A checkpoint has all slots, and
 * the records after it only those that changed. Their keys repeat, so compaction bounds the topic.
 * The cluster's uid and the baseline are headers of a checkpoint, which release 0.6.0 ignores.
 */
final class SinkState {
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKPOINT_INTERVAL = 256;
  private static final String CLUSTER_UID_HEADER = "cluster-uid";
  private static final String BASELINE_REVISION_HEADER = "baseline-revision";

  /**
   * The topic and the subscription that the state belongs to.
   *
   * @param partitionCount stays as it was at the first start, so that no key changes its partition
   * @param clusterUid 0 in a checkpoint of release 0.6.0. Subscription ids and versions recur in
   *     another cluster.
   */
  record Identity(
      String topicId, int partitionCount, String subscription, String prefix, long clusterUid) {
    Identity withClusterUid(long uid) {
      return new Identity(topicId, partitionCount, subscription, prefix, uid);
    }
  }

  /** A record of the state topic. */
  @SuppressWarnings("ArrayRecordComponent") // The arrays go to the producer, and are not compared.
  record Encoded(byte[] key, byte[] value, Headers headers) {}

  private final long[] slotVersions = new long[Slots.SLOT_COUNT];
  private final BitSet changedSlots = new BitSet();
  private final Set<Long> subscriptionIds = new HashSet<>();
  private @Nullable Identity identity;
  private long baselineRevision;
  private boolean hasRecords;
  // The number of records since the last checkpoint of this instance. At 0 the next is one.
  private int recordIndex;

  /** Whether a sink has used the state topic. */
  boolean hasRecords() {
    return hasRecords;
  }

  /** Assigns the state to the cluster with {@code uid}, unless it names one. */
  boolean adoptClusterUid(long uid) {
    if (identity == null || identity.clusterUid() != 0) {
      return false;
    }
    identity = identity.withClusterUid(uid);
    return true;
  }

  /**
   * Returns the revision at the end of the last synchronization's scan. The topic may lack the
   * version before a notice with that revision or a lower one.
   */
  long getBaselineRevision() {
    return baselineRevision;
  }

  /** Returns null if the state topic has no checkpoint. */
  @Nullable Identity getIdentity() {
    return identity;
  }

  /** Whether the topic has all facts up to the cursor of the subscription with these ids. */
  boolean isSynchronizedWith(Collection<Long> ids) {
    return !subscriptionIds.isEmpty() && subscriptionIds.containsAll(ids);
  }

  void startSynchronization(Identity newIdentity) {
    identity = newIdentity;
    subscriptionIds.clear();
    Arrays.fill(slotVersions, 0);
    recordIndex = 0;
  }

  void finishSynchronization(Collection<Long> ids, long revision) {
    baselineRevision = revision;
    subscriptionIds.addAll(ids);
    recordIndex = 0;
  }

  /** Returns false if the notice of {@code key} with {@code version} is published already. */
  boolean advanceVersion(byte[] key, long version) {
    int slot = Slots.getSlot(key, 0, key.length);
    if (version <= slotVersions[slot]) {
      return false;
    }
    slotVersions[slot] = version;
    changedSlots.set(slot);
    return true;
  }

  /** Encodes the changes since the last call. */
  Encoded takeRecord() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    Headers headers = new RecordHeaders();
    try {
      output.writeUInt32NoTag(FORMAT_VERSION);
      output.writeBoolNoTag(recordIndex == 0);
      if (recordIndex == 0) {
        writeIdentity(output, headers);
        changedSlots.set(0, Slots.SLOT_COUNT);
      }
      for (int slot = changedSlots.nextSetBit(0);
          slot >= 0;
          slot = changedSlots.nextSetBit(slot + 1)) {
        if (slotVersions[slot] != 0) {
          output.writeUInt32NoTag(slot);
          output.writeUInt64NoTag(slotVersions[slot]);
        }
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    changedSlots.clear();
    byte[] key = {(byte) recordIndex};
    recordIndex = (recordIndex + 1) % CHECKPOINT_INTERVAL;
    return new Encoded(key, bytes.toByteArray(), headers);
  }

  /** Applies the next record of the state topic. */
  void applyRecord(byte[] value, Headers headers) throws IOException {
    hasRecords = true;
    CodedInputStream input = CodedInputStream.newInstance(value);
    int formatVersion = input.readUInt32();
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException("format version " + formatVersion + " is not " + FORMAT_VERSION);
    }
    if (input.readBool()) {
      startSynchronization(
          new Identity(
              input.readString(),
              input.readUInt32(),
              input.readString(),
              input.readString(),
              readHeader(headers, CLUSTER_UID_HEADER)));
      baselineRevision = readHeader(headers, BASELINE_REVISION_HEADER);
      for (int count = input.readUInt32(); count > 0; count--) {
        subscriptionIds.add(input.readUInt64());
      }
    }
    while (!input.isAtEnd()) {
      int slot = input.readUInt32();
      if (slot < 0 || slot >= Slots.SLOT_COUNT) {
        throw new IOException("slot " + slot + " does not exist");
      }
      slotVersions[slot] = input.readUInt64();
    }
  }

  private static long readHeader(Headers headers, String name) {
    Header header = headers.lastHeader(name);
    return header == null ? 0 : Longs.fromByteArray(header.value());
  }

  private void writeIdentity(CodedOutputStream output, Headers headers) throws IOException {
    Identity current = Objects.requireNonNull(identity);
    headers.add(CLUSTER_UID_HEADER, Longs.toByteArray(current.clusterUid()));
    headers.add(BASELINE_REVISION_HEADER, Longs.toByteArray(baselineRevision));
    output.writeStringNoTag(current.topicId());
    output.writeUInt32NoTag(current.partitionCount());
    output.writeStringNoTag(current.subscription());
    output.writeStringNoTag(current.prefix());
    output.writeUInt32NoTag(subscriptionIds.size());
    for (long id : subscriptionIds) {
      output.writeUInt64NoTag(id);
    }
  }
}
