package dev.factd.core.repair.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RankedQueueTest {
  @Test
  void removeDuplicatesKeepsTheFirstEntryOfEachLiveElement() {
    RankedQueue<String> queue = new RankedQueue<>(element -> !element.equals("done"));
    queue.addElement(0, "done");
    List.of("first", "second", "first", "done").forEach(element -> queue.addElement(1, element));
    queue.addElement(2, "second");

    queue.removeDuplicates();

    assertThat(queue.getFirstBucket()).containsExactly("first", "second");
    queue.getFirstBucket().clear();
    assertThat(queue.peekFirst()).isNull();
  }
}
