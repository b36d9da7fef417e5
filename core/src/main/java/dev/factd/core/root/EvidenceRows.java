package dev.factd.core.root;

import dev.factd.core.api.RequestException;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.MemorySize;
import dev.factd.core.table.RecordTable;
import dev.factd.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** The storage of an {@link EvidenceTable}, which a snapshot replaces as a whole. */
final class EvidenceRows {
  static final int KIND_COUNT = 3;

  // One table per kind: most closure entries name facts and functions, whose tables stay in cache.
  // See RootRecord.getStamp.
  final RecordTable[] records = new RecordTable[KIND_COUNT];

  // By FunctionBuckets.removeBucket. It replaces the stamps of that kind.
  final Map<Long, Deployment> deployments = new ConcurrentHashMap<>();

  // The functions that have an unfinished rollout.
  final Set<String> rolloutFunctions = new TreeSet<>();

  ChangeFilter evidenceChanges = new ChangeFilter();

  final DeadlineTable deadlines = new DeadlineTable();

  // Pairs of hash and version, oldest first apart from those that came from a snapshot.
  final LongArrayFIFOQueue tombstones = new LongArrayFIFOQueue();
  // The number of pairs in tombstones after the last freeTombstones.
  volatile int queuedTombstoneCount;
  volatile long newestTombstoneRevision;
  volatile long newestDefinitionRevision;

  // By kind. Excludes the queued tombstones whose keys have been written again.
  final int[] tombstoneCounts = new int[KIND_COUNT];
  private final ByteWriter writer = new ByteWriter();
  private final PlainRow loadedRow = new PlainRow();

  boolean lacksValues;
  SystemRecordIndex systemRecords = new SystemRecordIndex();

  EvidenceRows(int... expectedSizes) {
    this(expectedSizes, Runnable::run);
  }

  /** {@code allocator} may run the allocations of large tables in parallel. */
  EvidenceRows(int[] expectedSizes, Executor allocator) {
    for (int kind = 0; kind < KIND_COUNT; kind++) {
      records[kind] = RecordTable.createStamped(expectedSizes[kind], allocator);
    }
  }

  /** Returns rows that share all tables with these, apart from the records of evidence. */
  EvidenceRows copyWithoutValues() {
    EvidenceRows copy = new EvidenceRows(0, 0, 0);
    copy.records[KeyHash.EVIDENCE] = records[KeyHash.EVIDENCE].shareSlots();
    copy.records[KeyHash.FACT] = records[KeyHash.FACT];
    copy.records[KeyHash.FUNCTION] = records[KeyHash.FUNCTION];
    copy.deployments.putAll(deployments);
    copy.evidenceChanges = evidenceChanges;
    copy.newestTombstoneRevision = newestTombstoneRevision;
    copy.newestDefinitionRevision = newestDefinitionRevision;
    copy.systemRecords = systemRecords;
    copy.lacksValues = true;
    return copy;
  }

  /** Throws UNAVAILABLE for the records that {@link #copyWithoutValues} has left out. */
  RecordTable getRecords(int kind) {
    if (lacksValues && kind == KeyHash.EVIDENCE) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE, "the node is loading a snapshot of the evidence");
    }
    return records[kind];
  }

  MemorySize getMemorySize() {
    MemorySize size = deadlines.getMemorySize();
    for (int kind = 0; kind < KIND_COUNT; kind++) {
      size = size.plus(records[kind].getMemorySize());
    }
    return size;
  }

  void put(long hash, RootRecord record) {
    record.encode(hash, writer);
    put(hash, record, writer.getArray(), writer.getLength());
    writer.clear();
  }

  /**
   * Adds the row of a snapshot at the start of {@code buffer}. Requires that these rows have no
   * reader yet, and no different row for {@code hash}.
   */
  void loadRow(long hash, byte[] buffer, int length) {
    if (KeyHash.getKind(hash) == KeyHash.EVIDENCE && loadedRow.wrapRow(buffer, length)) {
      evidenceChanges.recordChange(hash, loadedRow.getVersion());
      records[KeyHash.EVIDENCE].putUnshared(hash, buffer, length);
      if (loadedRow.getDeadlineMillis() != 0) {
        deadlines.put(hash, loadedRow.getDeadlineMillis());
      }
    } else {
      byte[] encoded = Arrays.copyOf(buffer, length);
      put(hash, RootRecord.decode(encoded), encoded, length);
    }
  }

  /** The first {@code length} bytes of {@code encoded} are the encoding of {@code record}. */
  private void put(long hash, RootRecord record, byte[] encoded, int length) {
    int kind = KeyHash.getKind(hash);
    boolean wasTombstone = tombstoneCounts[kind] > 0 && (records[kind].getStamp(hash) & 1) != 0;
    boolean isTombstone = record.isTombstone(hash);
    if (kind != KeyHash.EVIDENCE) {
      newestDefinitionRevision = Math.max(newestDefinitionRevision, record.version());
    } else {
      evidenceChanges.recordChange(hash, record.version());
      systemRecords.indexRecord(record);
    }
    records[kind].put(hash, encoded, 0, length);
    if (kind == KeyHash.FUNCTION) {
      putDeployment(hash, Deployment.decodeRow(record));
      return;
    }
    deadlines.put(hash, record.deadlineMillis());
    tombstoneCounts[kind] += (isTombstone ? 1 : 0) - (wasTombstone ? 1 : 0);
    if (isTombstone) {
      tombstones.enqueue(record.version());
      tombstones.enqueue(hash);
      newestTombstoneRevision = Math.max(newestTombstoneRevision, record.version());
    }
  }

  private void putDeployment(long hash, Deployment deployment) {
    deployments.put(FunctionBuckets.removeBucket(hash), deployment);
    if (deployment.getRolloutRevision() == 0) {
      rolloutFunctions.remove(deployment.function);
    } else {
      rolloutFunctions.add(deployment.function);
    }
  }

  /** Call after rows were put out of version order, as from a snapshot. */
  void sortTombstones() {
    long[] tombstoneVersions = new long[tombstones.size() / 2];
    long[] hashes = new long[tombstoneVersions.length];
    for (int index = 0; index < hashes.length; index++) {
      tombstoneVersions[index] = tombstones.dequeueLong();
      hashes[index] = tombstones.dequeueLong();
    }
    LongArrays.quickSort(tombstoneVersions, hashes);
    for (int index = 0; index < hashes.length; index++) {
      tombstones.enqueue(tombstoneVersions[index]);
      tombstones.enqueue(hashes[index]);
    }
  }

  /** Frees up to {@code limit} tombstones with versions of at most {@code revision}. */
  void freeTombstones(long revision, int limit) {
    for (int count = 0; count < limit; count++) {
      if (tombstones.isEmpty() || tombstones.firstLong() > revision) {
        break;
      }
      long version = tombstones.dequeueLong();
      long hash = tombstones.dequeueLong();
      int kind = KeyHash.getKind(hash);
      if (records[kind].getStamp(hash) == version * 2 + 1) {
        records[kind].remove(hash);
        tombstoneCounts[kind]--;
      }
    }
    queuedTombstoneCount = tombstones.size() / 2;
  }
}
