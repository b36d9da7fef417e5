package dev.factd.core.repair.input;

import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.fact.CurrentCopyReader;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.ReadBatch;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.RecordView;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.FetchedInputs;
import dev.factd.core.wire.InputFetch;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the node's {@link InputCopies} with VALID facts, in one request for each other node. VALID
 * needs no leader, so the thread that receives a request answers it, and neither end keeps state. A
 * task whose copy is stale, lost or late uses the {@link InputSubscriber}. Thread-safe.
 */
public final class InputFetcher {
  public static final int FEATURE_LEVEL = 1;

  /** Larger records are not fetched, which bounds the reply to a number of keys. */
  public static final int MAX_RECORD_BYTES = 2 << 10;

  private static final int MAX_REPLY_BYTES = 32 << 10;

  private final InputCopies copies;
  private final LeaderDirectory directory;
  private final Supplier<ShardMap> shardMap;
  private final EvidenceTable evidence;
  private final BiConsumer<Integer, PeerMessage> sender;

  // The lock of this instance guards these.
  private final CurrentCopyReader reader;
  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
  private final ByteWriter reply = new ByteWriter();

  /** {@code storeFinder} returns the local store of a shard, or null. */
  public InputFetcher(
      InputCopies copies,
      EvidenceTable evidence,
      IntFunction<@Nullable FactStore> storeFinder,
      Supplier<ShardMap> shardMap,
      LeaderDirectory directory,
      BiConsumer<Integer, PeerMessage> sender) {
    this.copies = copies;
    this.evidence = evidence;
    this.reader = new CurrentCopyReader(evidence, storeFinder);
    this.shardMap = shardMap;
    this.directory = directory;
    this.sender = sender;
  }

  /** Asks the nodes that lead the shards of {@code inputs}, since their copies are the newest. */
  public void fetchInputs(Collection<InputRef> inputs) {
    ShardMap map = shardMap.get();
    Int2ObjectMap<InputFetch.Builder> requests = new Int2ObjectLinkedOpenHashMap<>();
    for (InputRef input : inputs) {
      int nodeId = directory.getLeaderId(LeaderDirectory.getGroupId(input.getShard(map)));
      if (nodeId != LeaderDirectory.NO_LEADER) {
        requests.computeIfAbsent(nodeId, _ -> InputFetch.newBuilder()).addKeys(input.getKeyText());
      }
    }
    requests.forEach(
        (nodeId, request) ->
            sender.accept(nodeId, PeerMessage.newBuilder().setInputFetch(request).build()));
  }

  public synchronized void receiveRequest(int senderId, InputFetch request) {
    // A reply promises that its records were current at its revision, so that is read first.
    long checkedRevision = evidence.getRevision();
    reader.readCopies(
        request.getKeysList(),
        shardMap.get(),
        (_, _, _, record) -> {
          appendRecord(record);
          if (reply.getLength() >= MAX_REPLY_BYTES) {
            sendReply(senderId, checkedRevision);
          }
        });
    if (reply.getLength() > 0) {
      sendReply(senderId, checkedRevision);
    }
  }

  /** Only a shard's leader can import the segments of a wide closure. */
  private void appendRecord(@Nullable RecordView record) {
    if (record != null
        && record.getLength() <= MAX_RECORD_BYTES
        && record.getListedClosure().getSegmentCount() == 0) {
      reply.writeBytes(record.getKey()).writeBytes(encoder.copyResult(record).getBytes());
    }
  }

  private void sendReply(int nodeId, long checkedRevision) {
    FetchedInputs.Builder inputs =
        FetchedInputs.newBuilder()
            .setRevision(checkedRevision)
            .setRecords(UnsafeByteOperations.unsafeWrap(reply.takeBytes()));
    sender.accept(nodeId, PeerMessage.newBuilder().setFetchedInputs(inputs).build());
  }

  public void receiveReply(FetchedInputs inputs) {
    ByteReader records = new ByteReader(inputs.getRecords().toByteArray(), 0);
    while (records.hasRemaining()) {
      List<byte[]> fields = new ArrayList<>();
      LongArrayList hashes = new LongArrayList(ReadBatch.CAPACITY);
      while (records.hasRemaining() && hashes.size() < ReadBatch.CAPACITY) {
        fields.add(records.readBytes());
        hashes.add(KeyHash.of(KeyHash.FACT, fields.getLast()));
        fields.add(records.readBytes());
      }
      copies.prefetchCopies(hashes);
      for (int index = 0; index < hashes.size(); index++) {
        copies.addCopyIfNewer(
            hashes.getLong(index),
            fields.get(2 * index),
            fields.get(2 * index + 1),
            inputs.getRevision());
      }
    }
  }
}
