package dev.factd.core.root;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Limits;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A committed entry applies in a heap that is little larger than its parts. */
final class StageMemoryTest {
  private final RootState state = new RootState(new EvidenceTable());
  private long revision = 10;

  @ParameterizedTest(name = "{0} stages of {1} puts of {2} bytes")
  @CsvSource({
    "1, 262144,  480,   WRITE_OUTCOME_APPLIED,       262144",
    "1, 8000,    16000, WRITE_OUTCOME_APPLIED,       8000",
    "4, 262144,  60,    WRITE_OUTCOME_APPLIED,       1048576",
    "1, 262145,  1,     WRITE_OUTCOME_INVALID_STAGE, 5",
    "1, 6000000, 1,     WRITE_OUTCOME_INVALID_STAGE, 102"
  })
  void entryAppliesInASmallHeap(
      String stageCount, String putCount, String valueBytes, String outcome, int recordCount)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // This collector neither pads nor duplicates large arrays.
                "-XX:+UseSerialGC",
                "-Xmx176m",
                "-Xmn16m",
                "-XX:MaxDirectMemorySize=1g",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                StageMemoryTest.class.getName(),
                stageCount,
                putCount,
                valueBytes)
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("[%s] with %s records".formatted(outcome, recordCount));
    assertThat(process.waitFor()).isZero();
  }

  /** The arguments are the number of stages, their number of puts, and the size of a value. */
  public static void main(String[] arguments) {
    StageMemoryTest test = new StageMemoryTest();
    List<WriteRequest.Builder> publications = new ArrayList<>();
    for (int stageId = 0; stageId < Integer.parseInt(arguments[0]); stageId++) {
      publications.add(
          test.uploadStage(
              stageId, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])));
    }
    List<WriteResponse> responses = test.applyEntry(publications);
    System.out.println(
        responses.stream().map(WriteResponse::getOutcome).distinct().toList()
            + " with "
            + test.state.table.getEvidenceCount()
            + " records");
  }

  private WriteRequest.Builder uploadStage(int stageId, int putCount, int valueBytes) {
    WriteRequest.Builder publication = WriteRequest.newBuilder();
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    ByteString.Output buffer = ByteString.newOutput();
    int partCount = 0;
    for (int index = 0; index < putCount; index++) {
      StagedChanges.Builder change = StagedChanges.newBuilder();
      change.addChangesBuilder().getPutBuilder().setKey(stageId + "/" + index).setValue(value);
      byte[] bytes = change.build().toByteArray();
      buffer.write(bytes, 0, bytes.length);
      if (index == putCount - 1 || buffer.size() + 2 * bytes.length > Limits.MAX_VALUE_BYTES) {
        WriteRequest.Builder part = WriteRequest.newBuilder();
        part.addChangesBuilder()
            .getPutBuilder()
            .setKey(SystemKeys.getStageKey(stageId, partCount++))
            .setValue(buffer.toByteString());
        buffer.reset();
        applyEntry(List.of(part));
      }
    }
    publication.getStageBuilder().setId(stageId).setPartCount(partCount);
    return publication;
  }

  private List<WriteResponse> applyEntry(List<WriteRequest.Builder> requests) {
    RootEntry.Builder entry = RootEntry.newBuilder().setFormatVersion(RootState.FORMAT_VERSION);
    for (WriteRequest.Builder request : requests) {
      request.getIdBuilder().setClientId(1).setSequence(++revision);
      entry.addWrites(FlatChange.encodeWrite(request.build()));
    }
    return state.applyEntry(revision, entry.build()).responses();
  }
}
