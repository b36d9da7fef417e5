package dev.factd.source;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.protocol.Condition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Lsns;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Writes evidence together with the source's position, one write at a time. Each is conditional on
 * the state record, which a newer instance replaces, and on the previous position, which a recovery
 * of factd may lose. After any exception but {@link MemoryShortageException}, the caller must
 * {@link #claimSource} again.
 */
final class FencedWriter {
  private static final int MAX_ERROR_LENGTH = 2000;

  /** How a write treats the facts that depend on its records. */
  enum Mode {
    /** It may be held while they are repaired. An unchanged record keeps its version. */
    COALESCED,
    /** Like COALESCED, but is never held, because more changes wait. */
    IMMEDIATE,
    /** It is never held, and every record gets a new version. */
    RELOAD
  }

  private record RunningWrite(
      CompletableFuture<WriteResponse> response, Position position, boolean hasState) {}

  private final FactdClient client;
  private final SourceConfig config;
  private final String stateKey;
  private final String positionKey;
  private final String commitKey;
  private SourceState state = new SourceState(UUID.randomUUID().toString(), 0, "", Schema.NONE);
  private boolean isStateChanged;
  private long stateVersion;
  private volatile Position position = Position.NONE;
  private volatile long lsnVersion;
  private int maxHoldMillis;
  private int heldMillis;
  private @Nullable RunningWrite runningWrite;

  FencedWriter(FactdClient client, SourceConfig config) {
    this.client = client;
    this.config = config;
    this.stateKey = SystemKeys.getSourceStateKey(config.name);
    this.positionKey = SystemKeys.getSourcePositionKey(config.name);
    this.commitKey = SourceKeys.getSourceCommitKey(config.name);
  }

  /**
   * Fences every earlier write, also one of this instance whose outcome is unknown. That write also
   * has {@code changes}, which it takes over.
   */
  void claimSource(ChangeSet changes) {
    runningWrite = null;
    heldMillis = 0;
    GetResponse response = client.getAll(List.of(stateKey));
    EvidenceRecord record = response.getRecords(0);
    SourceState stored = SourceState.decodeRecord(record);
    boolean isOwner = stored.instance().equals(state.instance());
    if (!isOwner && state.generation() > 0 && stored.generation() >= state.generation()) {
      throw new FencedException(config.name);
    }
    long generation =
        state.generation() > 0
            ? state.generation()
            : Math.max(stored.generation() + 1, response.getRevision());
    state = new SourceState(state.instance(), generation, stored.timeline(), stored.schema());
    isStateChanged = false;
    changes.setValue(stateKey, state.encode());
    stateVersion =
        getRevision(
            client.write(createRequest(changes, record.getVersion()).setMaxHoldMs(0).build()));
    GetResponse records = client.getAll(List.of(positionKey, commitKey));
    lsnVersion = records.getRecords(0).getVersion();
    position =
        lsnVersion == 0
            ? Position.NONE
            : new Position(
                Lsns.parseLsn(records.getRecords(0).getValue().toStringUtf8()),
                records.getRecords(1).getValue().toStringUtf8());
  }

  static ByteString encodeLsn(long lsn) {
    return ByteString.copyFromUtf8(Lsns.formatLsn(lsn));
  }

  SourceState getState() {
    return state;
  }

  /** The next write stores both. */
  void setOrigin(String timeline, Schema schema) {
    SourceState next = state.withOrigin(timeline, schema);
    isStateChanged |= !next.equals(state);
    state = next;
  }

  /** Returns the position of the last write that factd has acknowledged. Any thread may call it. */
  Position getPosition() {
    return position;
  }

  /** Returns the revision of that write. Any thread may call it. */
  long getLastRevision() {
    return lsnVersion;
  }

  /** Returns the time for which the cluster has held that write. */
  int getHeldMillis() {
    return heldMillis;
  }

  boolean isIdle() throws InterruptedException {
    if (runningWrite != null && runningWrite.response().isDone()) {
      awaitWrite();
    }
    return runningWrite == null;
  }

  /** Sets the longest hold of the next COALESCED writes. */
  void setMaxHoldMillis(int millis) {
    maxHoldMillis = millis;
  }

  /** Waits for the previous write, and then sends {@code changes}, which it takes over. */
  void startWrite(ChangeSet changes, Position newPosition, Mode mode) throws InterruptedException {
    awaitWrite();
    changes.setValue(positionKey, encodeLsn(newPosition.lsn()));
    changes.setValue(commitKey, ByteString.copyFromUtf8(newPosition.commitId()));
    if (isStateChanged) {
      changes.setValue(stateKey, state.encode());
    }
    WriteRequest.Builder builder =
        createRequest(changes, stateVersion)
            .addConditions(Condition.newBuilder().setKey(positionKey).setVersion(lsnVersion))
            .setKeepsUnchangedVersions(mode != Mode.RELOAD);
    WriteRequest request = builder.setMaxHoldMs(mode == Mode.COALESCED ? maxHoldMillis : 0).build();
    boolean isLarge =
        request.getChangesCount() > Limits.MAX_BATCH_COUNT
            || request.getSerializedSize() > Limits.MAX_REQUEST_BYTES - Limits.MAX_KEY_BYTES;
    CompletableFuture<WriteResponse> response =
        isLarge
            ? CompletableFuture.completedFuture(writeStaged(request))
            : client.async().write(request);
    runningWrite = new RunningWrite(response, newPosition, changes.getChange(stateKey) != null);
    isStateChanged = false;
  }

  private WriteResponse writeStaged(WriteRequest request) {
    try {
      return client.writeStaged(request);
    } catch (FactdException e) {
      if (e.getCode() != ErrorCode.ERROR_CODE_OVERLOADED) {
        throw e;
      }
      // The small writes of a snapshot need no memory for a second copy of the rows.
      throw new RestartException(
          "factd has no capacity for a transaction: " + e.getMessage(), true);
    }
  }

  void awaitWrite() throws InterruptedException {
    RunningWrite write = runningWrite;
    if (write == null) {
      return;
    }
    try {
      WriteResponse response = write.response().get();
      lsnVersion = getRevision(response);
      heldMillis = response.getHeldMs();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof FactdException refusal
          && String.valueOf(refusal.getMessage()).contains(Limits.SHORTAGE_REMEDY)) {
        // Even if an attempt applies later, it and the next write test the same position.
        runningWrite = null;
        throw new MemoryShortageException(refusal);
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
    runningWrite = null;
    position = write.position();
    if (write.hasState()) {
      stateVersion = lsnVersion;
    }
  }

  /** Returns the value of a record after all writes that have started, or null. */
  @Nullable ByteString readValue(String key) throws InterruptedException {
    awaitWrite();
    EvidenceRecord record = client.get(key);
    return record.getVersion() == 0 ? null : record.getValue();
  }

  /** Stores {@code message} for {@code factd status}, if this instance has the source. */
  void reportError(String message, boolean isStopping) throws InterruptedException {
    if (stateVersion == 0) {
      return;
    }
    awaitWrite();
    ChangeSet changes = new ChangeSet();
    changes.setValue(
        SystemKeys.getSourceErrorKey(config.name),
        ByteString.copyFromUtf8(Ascii.truncate(message, MAX_ERROR_LENGTH, "...")));
    if (isStopping) {
      Heartbeat.addDeletes(changes, config.name);
    }
    client.write(createRequest(changes, stateVersion).setMaxHoldMs(0).build());
  }

  private WriteRequest.Builder createRequest(ChangeSet changes, long expectedStateVersion) {
    return WriteRequest.newBuilder()
        .addAllChanges(changes.getChanges())
        .addAllConditions(changes.getConditions())
        .addConditions(Condition.newBuilder().setKey(stateKey).setVersion(expectedStateVersion));
  }

  private static long getRevision(WriteResponse response) {
    if (response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED) {
      throw new RestartException(
          "another instance or a recovery has changed the position, or a client a guard", false);
    }
    return Revisions.getEntryRevision(response);
  }
}
