package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Invariant.STAGE_IS_ATOMIC;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.Stage;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Sends one write as a {@link Stage}, with pauses in which faults and snapshots can occur. Some
 * stages lack their last part, and the parts of others expire early.
 */
final class StagedWriter {
  private final Scheduler scheduler;
  private final Writer writer;
  private final BooleanSupplier isActive;
  private final WriteRequest.Builder publication;
  private final ByteString bytes;
  private final Stage stage;
  private final boolean lacksPart;
  private final int ttlMillis;

  /** The publication keeps the conditions of {@code request}, and perhaps its last changes. */
  StagedWriter(Scheduler scheduler, Writer writer, BooleanSupplier isActive, WriteRequest request) {
    this.scheduler = scheduler;
    this.writer = writer;
    this.isActive = isActive;
    List<Change> changes = request.getChangesList();
    int stagedCount = scheduler.getRandom().nextInt(changes.size()) + 1;
    bytes =
        StagedChanges.newBuilder()
            .addAllChanges(changes.subList(0, stagedCount))
            .build()
            .toByteString();
    stage =
        Stage.newBuilder()
            .setId(scheduler.getRandom().nextLong())
            .setPartCount(scheduler.getRandom().nextInt(1, 4))
            .build();
    publication =
        request.toBuilder()
            .clearChanges()
            .addAllChanges(changes.subList(stagedCount, changes.size()))
            .setStage(stage);
    lacksPart = scheduler.drawBoolean(0.1);
    ttlMillis =
        scheduler.drawBoolean(0.2) ? scheduler.getRandom().nextInt(1, 500) : Limits.MAX_TTL_MILLIS;
  }

  /** {@code onResponse} is not called if the load stops before the publication. */
  void sendFromPart(int index, Consumer<WriteResponse> onResponse) {
    if (!isActive.getAsBoolean()) {
      return;
    }
    if (index == stage.getPartCount() - (lacksPart ? 1 : 0)) {
      writer.sendWrite(
          publication, ((Consumer<WriteResponse>) this::checkOutcome).andThen(onResponse));
      return;
    }
    Put.Builder part =
        Put.newBuilder()
            .setKey(SystemKeys.getStageKey(stage.getId(), index))
            .setValue(bytes.substring(getPartOffset(index), getPartOffset(index + 1)))
            .setTtlMs(ttlMillis);
    writer.sendWrite(
        WriteRequest.newBuilder().addChanges(Change.newBuilder().setPut(part)).setMaxHoldMs(0),
        _ ->
            scheduler.schedule(
                scheduler.drawLogUniform(MILLISECOND, 500 * MILLISECOND),
                () -> sendFromPart(index + 1, onResponse)));
  }

  private int getPartOffset(int index) {
    return bytes.size() * index / stage.getPartCount();
  }

  private void checkOutcome(WriteResponse response) {
    STAGE_IS_ATOMIC.check(
        response.getOutcome() == WriteOutcome.WRITE_OUTCOME_INVALID_STAGE
            ? lacksPart || ttlMillis < Limits.MAX_TTL_MILLIS
            : !lacksPart || response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED,
        () -> publication + " with lacksPart " + lacksPart + " got " + response);
  }
}
