package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes the log's syncs with the flight recorder, since a killed process keeps its writes. */
class SyncTest {
  private static final String SYNC_EVENT = "jdk.FileForce";
  private static final String STEP_EVENT = "dev.factd.test.Step";
  private static final int ENTRY_COUNT = 50;

  /** An entry is appended or applied. Events share one clock. */
  @Name(STEP_EVENT)
  static final class StepEvent extends Event {
    int groupId;
    boolean isApplied;
  }

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void majoritySyncsAnEntryBeforeAnyReplicaAppliesIt(int voterCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, voterCount);
        Recording recording = new Recording()) {
      // A recording also has the events of the other case, which may run at the same time.
      cluster.groupId = voterCount;
      recording.enable(SYNC_EVENT).withoutThreshold();
      recording.enable(StepEvent.class);
      recording.start();
      cluster.startVoters();
      cluster.waitForConvergence();
      List<Integer> voters = cluster.knownMembers.voters();
      voters.forEach(id -> cluster.getState(id).applyListener = () -> recordStep(cluster, true));
      for (int index = 0; index < ENTRY_COUNT; index++) {
        recordStep(cluster, false);
        cluster.commitValues(1, 100);
        cluster.waitForConvergence();
      }
      Path file = directory.resolve("events.jfr");
      recording.dump(file);

      List<RecordedEvent> events = RecordingFile.readAllEvents(file);
      List<Instant> applyTimes = listStepTimes(events, cluster, true);
      assertThat(listStepTimes(events, cluster, false))
          .hasSize(ENTRY_COUNT)
          .allSatisfy(
              start -> {
                Instant end = applyTimes.stream().filter(start::isBefore).findFirst().orElseThrow();
                assertThat(voters)
                    .filteredOn(id -> hasSync(events, cluster.getDataDirectory(id), start, end))
                    .hasSizeGreaterThan(voterCount / 2);
              });
    }
  }

  private static void recordStep(TestCluster cluster, boolean isApplied) {
    StepEvent event = new StepEvent();
    event.groupId = cluster.groupId;
    event.isApplied = isApplied;
    event.commit();
  }

  private static List<Instant> listStepTimes(
      List<RecordedEvent> events, TestCluster cluster, boolean isApplied) {
    return events.stream()
        .filter(event -> event.getEventType().getName().equals(STEP_EVENT))
        .filter(event -> event.getInt("groupId") == cluster.groupId)
        .filter(event -> event.getBoolean("isApplied") == isApplied)
        .map(RecordedEvent::getStartTime)
        .sorted()
        .toList();
  }

  /** Returns whether a sync of a log segment ran entirely between {@code start} and {@code end}. */
  private static boolean hasSync(
      List<RecordedEvent> events, Path dataDirectory, Instant start, Instant end) {
    return events.stream()
        .filter(event -> event.getEventType().getName().equals(SYNC_EVENT))
        .filter(event -> !event.getStartTime().isBefore(start) && !event.getEndTime().isAfter(end))
        .map(event -> String.valueOf(event.getString("path")))
        .anyMatch(path -> Path.of(path).startsWith(dataDirectory) && path.endsWith(".segment"));
  }
}
