package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteSequencerTest {
  private final Set<Long> appliedSequences = new HashSet<>();
  private final List<Long> admittedSequences = new ArrayList<>();
  private final WriteSequencer sequencer =
      new WriteSequencer(
          id -> appliedSequences.contains(id.getSequence()),
          write -> {
            WriteRequest request = write.toMessage().getRequest();
            assertThat(request.getPreviousSequencesList()).isEmpty();
            admittedSequences.add(request.getId().getSequence());
          });

  private static FlatWrite createWrite(long sequence, Long... previousSequences) {
    return FlatWrite.of(createMessage(sequence, previousSequences));
  }

  private static LoggedWrite createMessage(long sequence, Long... previousSequences) {
    return FlatChange.encodeWrite(
        WriteRequest.newBuilder()
            .setId(WriteId.newBuilder().setClientId(1).setSequence(sequence))
            .addAllPreviousSequences(List.of(previousSequences))
            .build());
  }

  @Test
  void writeIsAdmittedOnceAndAfterAllItsPreviousWrites() {
    sequencer.submitWrite(createWrite(4, 3L));
    sequencer.submitWrite(createWrite(3, 1L, 2L));
    sequencer.submitWrite(createWrite(3, 1L, 2L));
    sequencer.submitWrite(createWrite(1));
    assertThat(admittedSequences).containsExactly(1L);

    sequencer.submitWrite(createWrite(2));
    sequencer.submitWrite(createWrite(4, 3L));

    assertThat(admittedSequences).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void entryOfAnEarlierLeaderReleasesItsSuccessors() {
    sequencer.submitWrite(createWrite(2, 1L));

    appliedSequences.add(1L);
    sequencer.onWriteApplied(createWrite(1).getId());

    assertThat(admittedSequences).containsExactly(2L);
  }

  @Test
  void retryWithoutAFailedPreviousWriteReplacesTheDeferredAttempt() {
    sequencer.submitWrite(createWrite(2, 1L));
    sequencer.submitWrite(createWrite(3, 2L));

    sequencer.submitWrite(createWrite(2));
    sequencer.submitWrite(createWrite(1));

    assertThat(admittedSequences).containsExactly(2L, 3L, 1L);
  }

  @Test
  void deferredWritesAreLimitedInSize() {
    ByteString value = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
    long writeCount = WriteSequencer.MAX_DEFERRED_BYTES / value.size();
    LongStream.range(2, 2 + writeCount)
        .mapToObj(sequence -> createMessage(sequence, 1L).toBuilder().setChanges(value).build())
        .map(FlatWrite::of)
        .forEach(sequencer::submitWrite);

    sequencer.submitWrite(createWrite(1));

    assertThat(admittedSequences).hasSize((int) writeCount).doesNotContain(2L);
  }
}
