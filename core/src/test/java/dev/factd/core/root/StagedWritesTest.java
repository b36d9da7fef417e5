package dev.factd.core.root;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_INVALID_STAGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Put;
import dev.factd.protocol.Stage;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StagedWritesTest {
  private static final long STAGE_ID = -5;

  private final RootState state = new RootState(new EvidenceTable());
  private long revision = 10;

  @Test
  void partsArePublishedAsOneRevisionAndDeleted() {
    applyChanges(createPut("old", "1"));
    Stage stage = uploadParts(createPut("a", "1"), createPut("b", "2"), createDelete("old"));
    assertThat(getRow("a")).isNull();
    WriteRequest request =
        assignId(WriteRequest.newBuilder().setStage(stage).addChanges(createPut("b", "3")));

    RootState.Applied applied = applyEntry(request);

    assertThat(Stream.of("a", "b", "old").map(key -> getRow(key).version())).containsOnly(revision);
    assertThat(getRow("b").value()).isEqualTo(copyFromUtf8("3"));
    assertThat(state.table.getEvidenceCount()).isEqualTo(2);
    assertThat(applied.writtenHashes()).contains(KeyHash.of(KeyHash.EVIDENCE, "a"));
    assertThat(applyEntry(request).responses()).as("a retry").isEqualTo(applied.responses());
  }

  @Test
  void failedConditionPublishesNothing() {
    Stage stage = uploadParts(createPut("a", "1"));

    WriteResponse response =
        applyWrite(
            WriteRequest.newBuilder().setStage(stage).addConditions(createCondition("lsn", 3)));

    assertThat(response.getOutcome()).isEqualTo(WRITE_OUTCOME_CONDITION_FAILED);
    assertThat(getRow("a")).isNull();
  }

  @Test
  void missingOrUndecodablePartRefusesTheWholeWrite() {
    Stage stage = uploadParts(createPut("a", "1"));
    String partKey = SystemKeys.getStageKey(STAGE_ID, 1);
    for (Change damage : List.of(createPut(partKey, "\u00ff"), createDelete(partKey))) {
      applyChanges(damage);

      WriteResponse response =
          applyWrite(WriteRequest.newBuilder().setStage(stage).addChanges(createPut("lsn", "1")));

      assertThat(response.getOutcome()).isEqualTo(WRITE_OUTCOME_INVALID_STAGE);
      assertThat(getRow("lsn")).isNull();
    }
  }

  static List<Change> listInvalidChanges() {
    return List.of(
        Change.getDefaultInstance(),
        Change.newBuilder().setDeleteFact("a/1").build(),
        createPut("a/" + "x".repeat(1024), "1"),
        createPut("b/1", "1"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidChanges")
  void invalidChangeRefusesTheWholeWrite(Change change) {
    Stage stage = uploadParts(createPut("a/0", "1"), change).toBuilder().addPrefixes("a/").build();

    assertThat(applyWrite(WriteRequest.newBuilder().setStage(stage)).getOutcome())
        .isEqualTo(WRITE_OUTCOME_INVALID_STAGE);
    assertThat(getRow("a/0")).isNull();
  }

  @Test
  void conditionalWriteCanKeepTheVersionsOfUntestedRecords() {
    long first = applyChanges(createPut("lsn", "1"), createPut("cost", "1")).getRevision();

    WriteResponse response =
        applyWrite(
            WriteRequest.newBuilder()
                .addChanges(createPut("lsn", "1"))
                .addChanges(createPut("cost", "1"))
                .addConditions(createCondition("lsn", first))
                .setKeepsUnchangedVersions(true));

    assertThat(response.getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
    assertThat(getRow("cost").version()).isEqualTo(first);
    assertThat(getRow("lsn").version()).isEqualTo(revision);
  }

  @Test
  void guardCoversItsKeysBesideLongerPrefixes() {
    applyChanges(createPut("factd/guard/a/", ""), createPut("factd/guard/a/1/", ""));
    SystemRecordIndex index = state.table.getSystemRecords();
    assertThat(index.findGuardedPrefix("a/2")).isEqualTo("a/");
    assertThat(index.findGuardedPrefix("b/2")).isNull();

    applyChanges(createDelete("factd/guard/a/"));

    assertThat(index.findGuardedPrefix("a/2")).isNull();
    assertThat(index.findGuardedPrefix("a/1/x")).isEqualTo("a/1/");
  }

  /** The receiving node has admitted these writes, because its table lacked the owner. */
  @Test
  void writesToAnOwnedPrefixAreRefusedFromFeatureLevelOne() {
    applyChanges(createPut("factd/owner/a/", "erp"), createPut("factd/source/erp/state", ""));
    Condition ownerCondition = createCondition("factd/source/erp/state", revision);
    assertThat(applyChanges(createPut("a/1", "1")).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
    state.layout = state.layout.toBuilder().setFeatureLevel(1).build();

    assertThat(
            Stream.of(
                applyChanges(createPut("a/1", "2")),
                applyChanges(createDelete("a/1")),
                applyChanges(createPut("factd/owner/a/b/", "freight")),
                applyWrite(WriteRequest.newBuilder().setStage(uploadParts(createPut("a/1", "2"))))))
        .map(WriteResponse::getOutcome)
        .containsOnly(WriteOutcome.WRITE_OUTCOME_OWNED_PREFIX);

    assertThat(getRow("a/1").value()).isEqualTo(copyFromUtf8("1"));
    applyWrite(
        WriteRequest.newBuilder().addChanges(createPut("a/1", "3")).addConditions(ownerCondition));
    applyChanges(createPut("b/1", "3"));
    assertThat(Stream.of("a/1", "b/1").map(key -> getRow(key).value()))
        .containsOnly(copyFromUtf8("3"));
  }

  /** Cuts the encoding in the middle of a change. */
  private Stage uploadParts(Change... changes) {
    ByteString bytes =
        StagedChanges.newBuilder().addAllChanges(List.of(changes)).build().toByteString();
    List<ByteString> parts = List.of(bytes.substring(0, 3), bytes.substring(3));
    for (int index = 0; index < parts.size(); index++) {
      Put.Builder put =
          Put.newBuilder()
              .setKey(SystemKeys.getStageKey(STAGE_ID, index))
              .setValue(parts.get(index));
      applyChanges(Change.newBuilder().setPut(put).build());
    }
    return Stage.newBuilder().setId(STAGE_ID).setPartCount(parts.size()).build();
  }

  private WriteResponse applyChanges(Change... changes) {
    return applyWrite(WriteRequest.newBuilder().addAllChanges(List.of(changes)));
  }

  private WriteResponse applyWrite(WriteRequest.Builder request) {
    return applyEntry(assignId(request)).responses().getFirst();
  }

  private WriteRequest assignId(WriteRequest.Builder request) {
    return request.setId(WriteId.newBuilder().setClientId(1).setSequence(revision)).build();
  }

  private RootState.Applied applyEntry(WriteRequest request) {
    return state.applyEntry(
        ++revision,
        RootEntry.newBuilder()
            .setFormatVersion(RootState.FORMAT_VERSION)
            .addWrites(FlatChange.encodeWrite(request))
            .build());
  }

  private RootRecord getRow(String key) {
    return state.table.getRecord(KeyHash.of(KeyHash.EVIDENCE, key));
  }

  private static Condition createCondition(String key, long version) {
    return Condition.newBuilder().setKey(key).setVersion(version).build();
  }

  private static Change createPut(String key, String value) {
    return Change.newBuilder()
        .setPut(Put.newBuilder().setKey(key).setValue(copyFromUtf8(value)))
        .build();
  }

  private static Change createDelete(String key) {
    return Change.newBuilder().setDeleteEvidence(key).build();
  }
}
