package dev.factd.core.node;

import com.google.common.collect.Comparators;
import dev.factd.core.admission.Handlers;
import dev.factd.core.api.RequestException;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.root.StagedChangeList;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses, with OVERLOADED, the writes and defines whose bytes do not fit. Thread-safe. */
final class MemoryLimits {
  // Deletes end a shortage, so this many tombstones of facts are admitted at every level.
  private static final int RESERVED_TOMBSTONE_COUNT = 4 * Limits.MAX_BATCH_COUNT;
  // The versions and lengths in a record, and its slots in the hash tables.
  private static final int RECORD_OVERHEAD_BYTES = 16;
  private static final int MAX_SOURCE_RECORD_BYTES = 512;
  private static final MemorySize SLOT_SIZE = MemorySize.ofOffHeap(64);
  // While a stage applies: its StagedChangeList, the lists of its hashes, and a queued tombstone.
  private static final int STAGED_CHANGE_HEAP_BYTES = 64;

  /** What a request adds. It is admitted up to the lowest level of its changes. */
  static final class Growth {
    MemorySize size = MemorySize.ZERO;
    @Nullable MemoryLevel level;

    void addRecord(int length, MemoryLevel changeLevel) {
      add(MemorySize.ofRecord(length + RECORD_OVERHEAD_BYTES).plus(SLOT_SIZE), changeLevel);
    }

    void add(MemorySize addedSize, MemoryLevel changeLevel) {
      size = size.plus(addedSize);
      level = level == null ? changeLevel : Comparators.min(level, changeLevel);
    }
  }

  private final MemoryAdmission admission;
  private final EvidenceTable evidence;

  MemoryLimits(MemoryAdmission admission, EvidenceTable evidence) {
    this.admission = admission;
    this.evidence = evidence;
  }

  <T> CompletableFuture<T> admitDefine(
      DefineRequest request, Supplier<CompletableFuture<T>> handler) {
    Growth growth = new Growth();
    for (Definition definition : request.getDefinitionsList()) {
      addDefinition(growth, definition);
    }
    return runStep(reserveGrowth(growth), handler);
  }

  /** Throws OVERLOADED. The caller must pass the result to {@link MemoryAdmission#endStep}. */
  MemorySize reserveWrite(WriteRequest request, LoggedWrite encoded) {
    return reserveGrowth(measureWrite(request, encoded));
  }

  /** Returns what the changes of {@code request} add, apart from those of its stage. */
  Growth measureWrite(WriteRequest request, LoggedWrite encoded) {
    Growth growth = new Growth();
    for (int index = 0; index < request.getChangesCount(); index++) {
      Change change = request.getChanges(index);
      switch (change.getChangeCase()) {
        case PUT -> addPut(growth, change.getPut(), encoded.getKeyHashes(index));
        case REDEFINE_FACT -> {
          // The root log has a copy until the next sweep.
          growth.addRecord(change.getSerializedSize(), MemoryLevel.NEW_DATA);
          addDefinition(growth, change.getRedefineFact());
        }
        case DELETE_FACT, INVALIDATE_FACT -> {
          if (evidence.getRowCount(KeyHash.FACT) >= RESERVED_TOMBSTONE_COUNT) {
            growth.addRecord(change.getSerializedSize(), MemoryLevel.GROWTH);
          }
        }
        case SET_FUNCTION_VERSION, CHANGE_ROLLOUT -> {
          String function = ChangeKeys.getKey(change);
          if (evidence.getRecord(KeyHash.of(KeyHash.FUNCTION, function)) == null) {
            growth.addRecord(change.getSerializedSize(), MemoryLevel.GROWTH);
          }
        }
        case DELETE_EVIDENCE, SET_HOLD_POLICY, CHANGE_NOT_SET -> {}
      }
    }
    return growth;
  }

  void addStagedChanges(Growth growth, StagedChangeList changes) {
    growth.add(
        new MemorySize((long) STAGED_CHANGE_HEAP_BYTES * changes.size(), 0), MemoryLevel.GROWTH);
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      if (change.hasPut()) {
        addPut(growth, change.getPut(), changes.getHashes().getLong(index));
      }
    }
  }

  private static void addDefinition(Growth growth, Definition definition) {
    growth.addRecord(
        definition.getSerializedSize() + MemoryAdmission.RESERVED_COMMIT_BYTES,
        MemoryLevel.NEW_DATA);
  }

  /** A source needs its own small records to apply the deletes that may end a shortage. */
  private static MemoryLevel selectNewRecordLevel(Put put) {
    String key = put.getKey();
    if (!key.startsWith(SystemKeys.PREFIX)) {
      return MemoryLevel.NEW_DATA;
    }
    if (key.startsWith(SystemKeys.STAGE_PREFIX)) {
      return MemoryLevel.STAGE_PART;
    }
    return put.getSerializedSize() <= MAX_SOURCE_RECORD_BYTES
            && Stream.of(SystemKeys.SOURCE_PREFIX, SystemKeys.GUARD_PREFIX, SourceKeys.OWNER_PREFIX)
                .anyMatch(key::startsWith)
        ? MemoryLevel.VARIATION
        : MemoryLevel.NEW_DATA;
  }

  private void addPut(Growth growth, Put put, long hash) {
    RootRecord row = evidence.getRecord(hash);
    if (row == null || row.isDeleted()) {
      growth.addRecord(put.getSerializedSize(), selectNewRecordLevel(put));
      return;
    }
    int keyBytes = row.key().size() + RECORD_OVERHEAD_BYTES;
    int addedBytes = put.getValue().size() - row.value().size();
    // A shorter value also adds to one kind of memory if it leaves the heap.
    MemorySize addedSize =
        MemorySize.ofRecord(keyBytes + put.getValue().size())
            .minus(MemorySize.ofRecord(keyBytes + row.value().size()))
            .getIncrease();
    if (addedBytes > Math.max(MemoryLevel.MAX_VARIATION_BYTES, row.value().size() / 8)) {
      growth.add(addedSize, MemoryLevel.NEW_DATA);
    } else if (addedSize.getTotalBytes() > 0) {
      growth.add(addedSize, MemoryLevel.ofGrowth(addedBytes));
    }
    // A source must be able to renew its few records at every level.
    int headerBytes =
        put.getKey().startsWith(SystemKeys.PREFIX) ? 0 : row.estimateHeaderGrowth(put);
    if (headerBytes > 0 && headerBytes + addedBytes > 0) {
      MemorySize cellSize = evidence.computeGrowth(hash, headerBytes + Math.min(0, addedBytes));
      if (cellSize.getTotalBytes() > 0) {
        growth.add(cellSize, MemoryLevel.HEADER);
      }
    }
  }

  private MemorySize reserveGrowth(Growth growth) {
    return reserveGrowth(growth, _ -> {});
  }

  /**
   * Like {@link #reserveWrite}. {@code onShortage} gets the message of a refusal that a prompt
   * retry would get again.
   */
  MemorySize reserveGrowth(Growth growth, Consumer<String> onShortage) {
    if (growth.level == null) {
      return MemorySize.ZERO;
    }
    MemoryAdmission.Refusal refusal = admission.tryReserve(growth.size, growth.level);
    if (refusal == null) {
      return growth.size;
    }
    String message =
        refusal.reason()
            + (refusal.isTemporary()
                ? " for the data that is being added"
                : "; " + Limits.SHORTAGE_REMEDY);
    if (!refusal.isTemporary()) {
      onShortage.accept(message);
    }
    throw new RequestException(ErrorCode.ERROR_CODE_OVERLOADED, message);
  }

  /** Releases {@code reservedSize} when the handler has finished. */
  <T> CompletableFuture<T> runStep(
      MemorySize reservedSize, Supplier<CompletableFuture<T>> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Handlers.runHandler(handler, () -> admission.endStep(reservedSize), result);
    return result;
  }
}
