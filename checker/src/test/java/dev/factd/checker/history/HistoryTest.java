package dev.factd.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @TempDir Path directory;

  @Test
  void readsAttemptLargerThanBlock() throws IOException {
    List<Event.Input> inputs =
        IntStream.range(0, 10_000)
            .mapToObj(i -> new Event.Input(i % 2 == 0, i, Long.MAX_VALUE - i, -i))
            .toList();
    long now = System.nanoTime();
    try (HistoryWriter writer = new HistoryWriter(directory, "worker", 0)) {
      Event.Lease lease = new Event.Lease(1, Event.ANY_NODE, 2, 3, 4, now);
      writer.append(
          new Event.Attempt(
              5, lease, inputs, 6, now + 7, now + 9, Event.AttemptOutcome.UNKNOWN, 0, 8));
    }

    Event.Attempt attempt = (Event.Attempt) readEvents().getFirst();

    assertThat(attempt.inputs()).isEqualTo(inputs);
    assertThat(attempt.outcome()).isEqualTo(Event.AttemptOutcome.UNKNOWN);
    assertThat(attempt.endNanos() - attempt.lease().receiveNanos()).isEqualTo(9);
  }

  @Test
  void keepsWholeBlocksOfTruncatedFile() throws IOException {
    Path file = writeTwoBlocks();
    byte[] content = Files.readAllBytes(file);
    int blockBytes = (content.length - Format.FILE_HEADER_BYTES) / 2;
    for (int length = 0; length <= content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      assertThat(readEvents()).hasSize(Math.max(0, length - Format.FILE_HEADER_BYTES) / blockBytes);
    }
  }

  @Test
  void rejectsCorruptBlock() throws IOException {
    Path file = writeTwoBlocks();
    byte[] content = Files.readAllBytes(file);
    content[Format.FILE_HEADER_BYTES + Format.BLOCK_HEADER_BYTES] ^= 1;
    Files.write(file, content);

    assertThatThrownBy(this::readEvents).hasMessageContaining("checksum mismatch");
  }

  private Path writeTwoBlocks() throws IOException {
    try (HistoryWriter writer = new HistoryWriter(directory, "final", 0)) {
      writer.append(new Event.FinalEvidence(1, 2, 3));
      writer.flush();
      writer.append(new Event.FinalEvidence(4, 5, 6));
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.findFirst().orElseThrow();
    }
  }

  private List<Event> readEvents() throws IOException {
    List<Event> events = Collections.synchronizedList(new ArrayList<>());
    try (History history = new History(directory)) {
      history.visitEvents((event, _) -> events.add(event));
    }
    return events;
  }
}
