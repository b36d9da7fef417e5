package dev.factd.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.List;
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

  @Test
  void refusalFailsNoOtherWrite() {
    PendingWrite first = sendWrite(0, TIMEOUT_NANOS);
    PendingWrite second = sendWrite(1, TIMEOUT_NANOS);
    var unused = sendWrite(2, TIMEOUT_NANOS);

    assertThat(failWrite(first, 3)).containsExactly(second);
    assertThat(failedWrites).isEmpty();
  }
}
