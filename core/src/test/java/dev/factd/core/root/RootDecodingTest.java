package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.RecordTable;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The decoders of root snapshots, their rows and their write history. */
class RootDecodingTest {
  private static final int KEY_COUNT = 12;

  @Property(seed = "1", tries = 300)
  void rowsAndWriteResultsSurviveASnapshot(@ForAll Random random) throws IOException {
    RootState state = createState(random);

    RootSnapshot.Contents contents =
        RootSnapshot.read(new ByteArrayInputStream(writeSnapshot(state)));

    for (int kind : new int[] {KeyHash.EVIDENCE, KeyHash.FACT}) {
      for (int index = 0; index < KEY_COUNT; index++) {
        long hash = KeyHash.of(kind, "é/" + index);
        byte[] row = contents.rows().records[kind].get(hash);
        assertThat(row == null ? null : RootRecord.decode(row))
            .isEqualTo(state.table.getRecord(hash));
      }
    }
    for (long revision = 1; revision <= state.table.getRevision(); revision++) {
      assertThat(contents.history().findResult(createId(revision)))
          .isNotNull()
          .isEqualTo(state.history.findResult(createId(revision)));
    }
    assertThat(contents.header().getRevision()).isPositive().isEqualTo(state.table.getRevision());
  }

  @Property(seed = "2", tries = 1000)
  void truncatedSnapshotIsRejected(@ForAll Random random) throws IOException {
    byte[] snapshot = writeSnapshot(createState(random));
    int length = random.nextInt(snapshot.length);

    assertThatThrownBy(() -> RootSnapshot.read(new ByteArrayInputStream(snapshot, 0, length)))
        .isInstanceOfAny(IOException.class, IndexOutOfBoundsException.class);
  }

  @Property(seed = "3", tries = 2000)
  void damagedRowsAreReadOrThrowAnException(@ForAll Random random) throws IOException {
    RootState state = createState(random);
    byte[] snapshot = writeSnapshot(state);
    // The rows follow the table sizes, which only the file's checksum protects.
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    for (RecordTable table : state.table.getRows().records) {
      RecordTable.Snapshot tableSnapshot = table.captureSnapshot();
      tableSnapshot.writeTo(new DataOutputStream(rows));
      tableSnapshot.close();
    }
    snapshot[snapshot.length - 1 - random.nextInt(rows.size() + Integer.BYTES)] =
        (byte) random.nextInt();

    Throwable failure = catchThrowable(() -> RootSnapshot.read(new ByteArrayInputStream(snapshot)));

    assertThat(failure instanceof Error).as("%s", failure).isFalse();
  }

  @Example
  void missingUnstableEntryIsRejected() throws IOException {
    byte[] snapshot = writeSnapshot(createState(new Random(1)));
    snapshot[snapshot.length - 1] = 1;

    assertThatThrownBy(() -> RootSnapshot.read(new ByteArrayInputStream(snapshot)))
        .isInstanceOf(EOFException.class);
  }

  @Property(seed = "4", tries = 2000)
  void damagedEntryThatParsesAppliesAndSurvivesASnapshot(@ForAll Random random) throws IOException {
    RootState state = createState(random);
    long revision = state.table.getRevision() + 1;
    RootEntry.Builder entry = RootEntry.newBuilder().setFormatVersion(RootState.FORMAT_VERSION);
    entry
        .addWritesBuilder()
        .getRequestBuilder()
        .setId(createId(revision))
        .addChanges(drawChange(random))
        .addChanges(drawChange(random));
    byte[] payload = entry.build().toByteArray();
    payload[random.nextInt(payload.length)] = (byte) random.nextInt();
    try {
      state.applyEntry(revision, RootEntries.decodeEntry(ByteString.copyFrom(payload)));
    } catch (InvalidProtocolBufferException _) {
      return;
    } catch (IllegalStateException e) {
      assertThat(e).hasMessageContaining("unknown change or format");
      assertThat(state.table.getRevision()).isLessThan(revision);
    }

    RootSnapshot.Contents contents =
        RootSnapshot.read(new ByteArrayInputStream(writeSnapshot(state)));

    for (int kind = 0; kind < EvidenceRows.KIND_COUNT; kind++) {
      assertThat(contents.rows().records[kind].getSize()).isEqualTo(state.table.getRowCount(kind));
    }
  }

  @Example
  void unknownChangeOrFormatIsNotSkipped() {
    RootEntry.Builder unknownChange = RootEntry.newBuilder();
    unknownChange.addWritesBuilder().getRequestBuilder().setId(createId(1)).addChangesBuilder();
    RootEntry newerFormat =
        RootEntry.newBuilder().setFormatVersion(RootState.FORMAT_VERSION + 1).build();

    for (RootEntry entry : List.of(unknownChange.build(), newerFormat)) {
      assertThatThrownBy(() -> new RootState(new EvidenceTable()).applyEntry(1, entry))
          .hasMessageContaining("run a newer factd");
    }
  }

  private static RootState createState(Random random) {
    RootState state = new RootState(new EvidenceTable());
    int lastRevision = random.nextInt(1, 40);
    for (long revision = 1; revision <= lastRevision; revision++) {
      WriteRequest.Builder request =
          WriteRequest.newBuilder().setId(createId(revision)).addChanges(drawChange(random));
      state.applyEntry(
          revision,
          RootEntry.newBuilder().addWrites(LoggedWrite.newBuilder().setRequest(request)).build());
    }
    return state;
  }

  private static Change.Builder drawChange(Random random) {
    String key = "é/" + random.nextInt(KEY_COUNT);
    byte[] bytes = new byte[random.nextInt(200)];
    random.nextBytes(bytes);
    ByteString value = ByteString.copyFrom(bytes);
    Change.Builder change = Change.newBuilder();
    return switch (random.nextInt(5)) {
      case 0 -> change.setDeleteEvidence(key);
      case 1 -> change.setDeleteFact(key);
      case 2 -> change.setInvalidateFact(key);
      case 3 ->
          change.setRedefineFact(
              Definition.newBuilder().setKey(key).setFunction("price").setParameters(value));
      default -> change.setPut(Put.newBuilder().setKey(key).setValue(value));
    };
  }

  private static WriteId createId(long sequence) {
    return WriteId.newBuilder().setClientId(1).setSequence(sequence).build();
  }

  private static byte[] writeSnapshot(RootState state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (RootSnapshot snapshot = new RootSnapshot(state, List.of())) {
      snapshot.writeTo(output);
    }
    return output.toByteArray();
  }
}
