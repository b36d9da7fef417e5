package dev.factd.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamPriorityQueueTest {
  // The first character of an element names its stream.
  private final StreamPriorityQueue<String> queue =
      new StreamPriorityQueue<>(element -> element.charAt(0));

  @Test
  void urgentElementOvertakesOnlyOtherStreams() {
    queue.add("a1", false);
    queue.add("b1", false);
    queue.add("b2", true);

    assertThat(Stream.generate(queue::remove).limit(3)).containsExactly("b1", "b2", "a1");
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void continuousUrgentElementsDoNotStarveAnotherStream() {
    queue.add("a1", false);
    queue.add("a2", false);
    List<String> removed = new ArrayList<>();

    for (int index = 0; index < 3 * StreamPriorityQueue.MAX_OVERTAKE_COUNT; index++) {
      queue.add("b", true);
      removed.add(queue.remove());
    }

    assertThat(removed).startsWith("b").containsSubsequence("a1", "a2");
  }
}
