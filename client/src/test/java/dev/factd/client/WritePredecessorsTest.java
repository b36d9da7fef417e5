package dev.factd.client;

import static java.util.Collections.disjoint;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WritePredecessorsTest {
  private static final long TIMEOUT_NANOS = 100;

  private final WritePredecessors predecessors = new WritePredecessors();
  private final List<PendingWrite> failedWrites = new ArrayList<>();

  private PendingWrite sendWrite(long startNanos, long timeoutNanos) {
    WriteRequest request =
        WriteRequest.newBuilder()
            .addChanges(Change.newBuilder().setDeleteEvidence("rate"))
            .addChanges(Change.newBuilder().setDeleteEvidence("venue"))
            .build();
    PendingWrite write = new PendingWrite(request, true, false);
    write.sequence = startNanos + 1;
    write.batch = new Batch<>(WriteRequest.class, startNanos, timeoutNanos);
    predecessors.addWrite(write);
    predecessors.createRequest(write);
    return write;
  }

  private Set<PendingWrite> failWrite(PendingWrite write, long nowNanos) {
    return predecessors.cutChain(
        requireNonNull(write.batch), predecessors.removeWrite(write), nowNanos, failedWrites::add);
  }

  @Test
  void timeoutFailsTheRestOfAFeedSoThatTheNextWriteFollowsNone() {
    PendingWrite first = sendWrite(0, TIMEOUT_NANOS);
    List<PendingWrite> later = List.of(sendWrite(1, TIMEOUT_NANOS), sendWrite(99, TIMEOUT_NANOS));

    assertThat(failWrite(first, TIMEOUT_NANOS)).isEmpty();

    assertThat(failedWrites).isEqualTo(later);
    assertThat(predecessors.createRequest(sendWrite(101, TIMEOUT_NANOS)).getPreviousSequencesList())
        .isEmpty();
  }

  @Test
  void writeWithALongerTimeoutIsSentAgain() {
    PendingWrite first = sendWrite(0, TIMEOUT_NANOS);
    PendingWrite second = sendWrite(1, TIMEOUT_NANOS);
    PendingWrite third = sendWrite(2, 10 * TIMEOUT_NANOS);

    assertThat(failWrite(first, TIMEOUT_NANOS)).containsExactly(third);
    assertThat(failedWrites).containsExactly(second);
  }

  /** Attempts arrive in any order and long after they were sent, and some writes fail. */
  @Test
  void noWriteIsAdmittedBeforeAnEarlierOneThatConflictsWithIt() {
    Random random = new Random(1);
    List<PendingWrite> unfinished = new ArrayList<>();
    List<Map.Entry<PendingWrite, WriteRequest>> attempts = new ArrayList<>();
    Set<Long> admitted = new HashSet<>();
    for (long step = 1; step <= 200_000; step++) {
      if (unfinished.isEmpty() || (unfinished.size() < 8 && random.nextInt(20) == 0)) {
        PendingWrite write = createRandomWrite(random);
        write.sequence = step;
        predecessors.addWrite(write);
        unfinished.add(write);
      }
      PendingWrite write = unfinished.get(random.nextInt(unfinished.size()));
      attempts.add(Map.entry(write, predecessors.createRequest(write)));
      if (attempts.size() > 30) {
        var attempt = attempts.remove(random.nextInt(attempts.size()));
        PendingWrite sender = attempt.getKey();
        if (admitted.containsAll(attempt.getValue().getPreviousSequencesList())
            && admitted.add(sender.sequence)) {
          assertThat(unfinished)
              .filteredOn(other -> other.sequence < sender.sequence && hasConflict(other, sender))
              .allMatch(other -> admitted.contains(other.sequence));
        }
      }
      if (random.nextInt(admitted.contains(write.sequence) ? 10 : 100) == 0) {
        predecessors.removeWrite(write);
        unfinished.remove(write);
      }
    }
    assertThat(admitted).hasSizeGreaterThan(1000);
  }

  private static PendingWrite createRandomWrite(Random random) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    do {
      request.addChangesBuilder().setDeleteEvidence("key" + random.nextInt(3));
    } while (random.nextInt(4) == 0);
    while (random.nextInt(4) == 0) {
      request.addConditionsBuilder().setKey("key" + random.nextInt(3));
    }
    return new PendingWrite(request.build(), true, false);
  }

  private static boolean hasConflict(PendingWrite earlier, PendingWrite later) {
    return !disjoint(earlier.keys, later.conditionKeys)
        || !disjoint(earlier.conditionKeys, later.keys)
        || (earlier.changedKeys.size() > 1 && !disjoint(earlier.keys, later.keys));
  }

  @Test
  void refusalFailsNoOtherWrite() {
    PendingWrite first = sendWrite(0, TIMEOUT_NANOS);
    PendingWrite second = sendWrite(1, TIMEOUT_NANOS);
    var unused = sendWrite(2, TIMEOUT_NANOS);

    assertThat(failWrite(first, 3)).containsExactly(second);
    assertThat(failedWrites).isEmpty();
  }
}
