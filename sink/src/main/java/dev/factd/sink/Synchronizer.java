package dev.factd.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.protocol.ScannedFact;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a topic equal to the facts as of the subscription's cursor. Use it once. */
final class Synchronizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Synchronizer.class);

  private final SinkOptions options;
  private final TopicWriter writer;
  private final FactRecords records;
  // The keys that have a value or will get a notice.
  private final LongOpenHashSet liveKeyHashes = new LongOpenHashSet();

  Synchronizer(SinkOptions options, TopicWriter writer, FactRecords records) {
    this.options = options;
    this.writer = writer;
    this.records = records;
  }

  void publishFacts(FactdClient client) {
    Iterator<ScannedFact> facts = client.scanCommits(options.subscription(), options.prefix());
    while (hasNextFact(facts)) {
      ScannedFact fact = facts.next();
      byte[] key = fact.getDefinition().getKeyBytes().toByteArray();
      if (fact.hasCommit() || fact.getHasPendingNotice()) {
        liveKeyHashes.add(hashKey(key));
      }
      if (fact.hasCommit()) {
        sendRecord(records.createRecord(key, FactRecords.parseCommit(fact)));
      }
    }
    writer.commitTransaction();
  }

  /** Sends a tombstone for each other key with the prefix whose last record has a value. */
  void deleteOtherKeys(KafkaClients clients, int partitionCount) {
    Set<String> otherKeys = new HashSet<>();
    clients.readTopic(
        options.topic(),
        partitionCount,
        record -> {
          if (record.key() == null || liveKeyHashes.contains(hashKey(record.key()))) {
            return;
          }
          String key = new String(record.key(), UTF_8);
          if (record.value() == null) {
            otherKeys.remove(key);
          } else if (key.startsWith(options.prefix())) {
            otherKeys.add(key);
          }
        });
    otherKeys.forEach(key -> sendRecord(records.createTombstone(key.getBytes(UTF_8))));
    LOGGER.info(
        "Topic {} has the current state: {} facts, {} tombstones",
        options.topic(),
        liveKeyHashes.size(),
        otherKeys.size());
  }

  /** Repeats a page through an outage, so that a long scan does not start again. */
  private boolean hasNextFact(Iterator<ScannedFact> facts) {
    while (true) {
      try {
        return facts.hasNext();
      } catch (RetryableException e) {
        LOGGER.warn("The scan waits for factd: {}", e.getMessage());
        // An open transaction would time out. The commit also shows a fence or an interrupt.
        writer.commitTransaction();
      }
    }
  }

  private void sendRecord(ProducerRecord<byte[], byte[]> record) {
    writer.sendRecord(record);
    if (writer.isTransactionFull()) {
      writer.commitTransaction();
    }
  }

  private static long hashKey(byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }
}
