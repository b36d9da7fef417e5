package dev.factd.simulation.scenario;

import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_INVALID_STAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.core.api.NodeApi;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each node has a limit for its heap and another for its off-heap tables. */
class StageAdmissionTest {
  private static final long HEAP_LIMIT_BYTES = 10_000_000;
  private static final long OFF_HEAP_LIMIT_BYTES = 6_000_000;
  private static final int VALUE_BYTES = 1_000;
  private static final int PUTS_PER_PART = 100;

  private final TestCluster context = new TestCluster(1);
  private long peakOffHeapBytes;

  @BeforeEach
  void limitMemory() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      context
          .cluster
          .getNode(nodeId)
          .setMemoryModel(
              tableSize -> {
                peakOffHeapBytes = Math.max(peakOffHeapBytes, tableSize.offHeapBytes());
                return List.of(
                    createLimit(
                        MemoryLimit.Kind.KIND_HEAP, tableSize.heapBytes(), HEAP_LIMIT_BYTES),
                    createLimit(
                        MemoryLimit.Kind.KIND_DIRECT,
                        tableSize.offHeapBytes(),
                        OFF_HEAP_LIMIT_BYTES));
              });
    }
    context.runFor(500);
  }

  @Test
  void stageWhoseRowsDoNotFitIsRefusedAndItsPartsAreDeleted() {
    WriteRequest publication = uploadStage(1, 60);

    assertThatThrownBy(() -> write(0, publication)).hasMessageContaining("MaxDirectMemorySize");
    context.runFor(500);

    assertThat(getRecord(SystemKeys.getStageKey(1, 0)).getVersion()).isZero();
    assertThat(getRecord("1/0").getVersion()).isZero();
    assertThatThrownBy(() -> write(1, publication))
        .as("a retry on another node")
        .hasMessageContaining("MaxDirectMemorySize");
  }

  @Test
  void refusalOfAPartDeletesTheEarlierOnes() {
    assertThatThrownBy(() -> uploadStage(1, 100)).hasMessageContaining("its maximum heap");
    context.runFor(500);

    assertThat(getRecord(SystemKeys.getStageKey(1, 0)).getVersion()).isZero();
    assertThatThrownBy(() -> write(1, createPart(1, 99, "1/")))
        .hasMessageContaining("its maximum heap");
    assertThat(write(1, uploadStage(2, 10)).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
  }

  @Test
  void abandonedPartsLeaveMemoryForOtherWrites() {
    assertThatThrownBy(() -> IntStream.range(0, 100).forEach(stageId -> uploadStage(stageId, 1)))
        .hasMessageContaining("its maximum heap");
    context.runFor(1_000);

    WriteRequest.Builder put = WriteRequest.newBuilder();
    put.addChangesBuilder().getPutBuilder().setKey("a").setValue(createValue(100_000));
    assertThat(write(1, put.build()).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
  }

  @Test
  void nodesDoNotReserveTheSameMemory() {
    List<WriteRequest> publications =
        IntStream.range(0, 3).mapToObj(id -> uploadStage(id, 21)).toList();
    context.runFor(1_000);

    List<CompletableFuture<WriteResponse>> responses =
        IntStream.range(0, 3).mapToObj(id -> getApi(id).write(publications.get(id))).toList();
    context.runFor(3_000);

    assertThat(responses).filteredOn(response -> !response.isCompletedExceptionally()).hasSize(1);
    assertThat(peakOffHeapBytes).isLessThan(OFF_HEAP_LIMIT_BYTES);
    assertThat(write(1, uploadStage(3, 5)).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
  }

  @Test
  void partThatChangesAfterTheAdmissionIsNotApplied() {
    WriteRequest publication = uploadStage(1, 1);

    // The replacement is logged first, and applies after the node has read the part.
    context.network.holdMessages((_, _, channel) -> channel == TestCluster.ROOT_GROUP);
    CompletableFuture<WriteResponse> replacement = getApi(0).write(createPart(1, 0, "other/"));
    CompletableFuture<WriteResponse> pending = getApi(0).write(publication);
    context.runFor(50);
    context.healNetwork();
    WriteResponse response = context.waitFor(pending);

    assertThat(replacement.join().getRevision()).isLessThanOrEqualTo(response.getRevision());
    assertThat(response.getOutcome()).isEqualTo(WRITE_OUTCOME_INVALID_STAGE);
    assertThat(getRecord("other/0").getVersion()).isZero();
  }

  @Test
  void failedConditionDeletesTheParts() {
    WriteRequest.Builder publication = uploadStage(1, 2).toBuilder();
    publication.addConditionsBuilder().setKey("lsn").setVersion(3);

    assertThat(write(1, publication.build()).getOutcome())
        .isEqualTo(WRITE_OUTCOME_CONDITION_FAILED);
    context.runFor(500);

    assertThat(getRecord(SystemKeys.getStageKey(1, 1)).getVersion()).isZero();
  }

  @Test
  void retryGetsTheFirstResultAndUnchangedRecordsKeepTheirVersions() {
    WriteRequest publication = uploadStage(1, 2);
    WriteResponse first = write(1, publication);

    assertThat(write(2, publication)).isEqualTo(first);
    assertThat(write(2, uploadStage(1, 2)).getVersion()).isEqualTo(first.getRevision());
  }

  /** Returns the publication. */
  private WriteRequest uploadStage(long stageId, int partCount) {
    for (int index = 0; index < partCount; index++) {
      write(0, createPart(stageId, index, stageId + "/"));
      // A faster upload would get temporary refusals.
      context.runFor(700);
    }
    WriteRequest.Builder publication = WriteRequest.newBuilder();
    publication.getStageBuilder().setId(stageId).setPartCount(partCount);
    return context.writer.assignWriteId(publication);
  }

  private static WriteRequest createPart(long stageId, int partIndex, String keyPrefix) {
    StagedChanges.Builder changes = StagedChanges.newBuilder();
    for (int index = 0; index < PUTS_PER_PART; index++) {
      changes
          .addChangesBuilder()
          .getPutBuilder()
          .setKey(keyPrefix + (partIndex * PUTS_PER_PART + index))
          .setValue(createValue(VALUE_BYTES));
    }
    WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
    request
        .addChangesBuilder()
        .getPutBuilder()
        .setKey(SystemKeys.getStageKey(stageId, partIndex))
        .setValue(changes.build().toByteString())
        .setTtlMs(600_000);
    return request.build();
  }

  private static ByteString createValue(int byteCount) {
    return ByteString.copyFrom(new byte[byteCount]);
  }

  private static MemoryLimit createLimit(MemoryLimit.Kind kind, long usedBytes, long limitBytes) {
    return MemoryLimit.newBuilder()
        .setKind(kind)
        .setUsedBytes(usedBytes)
        .setLimitBytes(limitBytes)
        .build();
  }

  private WriteResponse write(int nodeId, WriteRequest request) {
    return context.waitFor(getApi(nodeId).write(request));
  }

  private EvidenceRecord getRecord(String key) {
    return context
        .waitFor(getApi(0).getEvidence(GetRequest.newBuilder().addKeys(key).build()))
        .getRecords(0);
  }

  /** The oracle has no model of refused stages. */
  private NodeApi getApi(int nodeId) {
    return context.cluster.getNode(nodeId).getApi();
  }
}
