package dev.factd.sink;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Notice;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.VersionedKey;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Builds the Kafka records of facts, in the format that docs/kafka.md describes. Thread-safe. */
final class FactRecords {
  private static final String CHANGE_HEADER = "factd.change";
  private static final byte[] CHANGED = "changed".getBytes(US_ASCII);
  private static final byte[] UNCHANGED = "unchanged".getBytes(US_ASCII);
  private static final byte[] DELETED = "deleted".getBytes(US_ASCII);
  private static final byte[] WITHDRAWN = "withdrawn".getBytes(US_ASCII);
  private static final byte[] ABSENT = "absent".getBytes(US_ASCII);

  private final String topic;
  private final int partitionCount;

  FactRecords(String topic, int partitionCount) {
    this.topic = topic;
    this.partitionCount = partitionCount;
  }

  static Notice parseCommit(ScannedFact fact) {
    try {
      return Notice.parseFrom(fact.getCommit());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable commit of " + fact.getDefinition().getKey(), e);
    }
  }

  /** For a notice whose previous version the topic may lack. */
  static Notice markChanged(Notice notice) {
    return notice.getIsUnchanged() ? notice.toBuilder().clearIsUnchanged().build() : notice;
  }

  /** {@code key} is the notice's key in UTF-8. */
  ProducerRecord<byte[], byte[]> createRecord(byte[] key, Notice notice) {
    boolean isTombstone = notice.getIsDeleted() || notice.getIsWithdrawn();
    // A broker refuses a timestamp that is far ahead of its clock.
    Long timeMillis =
        notice.getCommitTimeMs() == 0
            ? null
            : Math.min(notice.getCommitTimeMs(), System.currentTimeMillis());
    ProducerRecord<byte[], byte[]> record =
        createRecord(key, isTombstone ? null : notice.getValue().toByteArray(), timeMillis);
    Headers headers =
        record
            .headers()
            .add(CHANGE_HEADER, getChange(notice))
            .add("factd.version", formatNumber(notice.getVersion()))
            .add("factd.revision", formatNumber(notice.getRevision()));
    if (!isTombstone) {
      headers.add("factd.inputs", formatInputs(notice.getInputsList()));
    }
    if (notice.getFunctionVersion() != 0) {
      headers.add("factd.function-version", formatNumber(notice.getFunctionVersion()));
    }
    return record;
  }

  /** Returns the tombstone of a key that a resynchronization has found to have no value. */
  ProducerRecord<byte[], byte[]> createTombstone(byte[] key) {
    ProducerRecord<byte[], byte[]> record = createRecord(key, null, null);
    record.headers().add(CHANGE_HEADER, ABSENT);
    return record;
  }

  /** Returns the partition that Kafka's default partitioner selects. */
  int getPartition(byte[] key) {
    return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
  }

  private ProducerRecord<byte[], byte[]> createRecord(
      byte[] key, byte @Nullable [] value, @Nullable Long timeMillis) {
    return new ProducerRecord<>(topic, getPartition(key), timeMillis, key, value);
  }

  private static byte[] getChange(Notice notice) {
    if (notice.getIsDeleted()) {
      return DELETED;
    }
    if (notice.getIsWithdrawn()) {
      return WITHDRAWN;
    }
    return notice.getIsUnchanged() ? UNCHANGED : CHANGED;
  }

  private static byte[] formatNumber(long number) {
    return Long.toString(number).getBytes(US_ASCII);
  }

  private static byte[] formatInputs(List<VersionedKey> inputs) {
    StringBuilder text = new StringBuilder(64 * inputs.size()).append('[');
    for (VersionedKey input : inputs) {
      text.append(text.length() == 1 ? "{" : ",{")
          .append(input.getKind() == KeyKind.KEY_KIND_FACT ? "\"fact\":\"" : "\"evidence\":\"");
      JsonStringEncoder.getInstance().quoteAsString(input.getKey(), text);
      text.append("\",\"version\":").append(input.getVersion()).append('}');
    }
    return text.append(']').toString().getBytes(UTF_8);
  }
}
