package dev.factd.core.repair.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.memory.HeapBudgets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureMessagesTest {

  private final FailureMessages messages = new FailureMessages(new HeapBudgets());

  @Test
  void equalMessagesShareOneInstanceAndAreNeverTruncated() {
    String first = messages.replaceMessage(null, createMessage(0));

    for (int count = 0; count < 10_000; count++) {
      assertThat(messages.replaceMessage(null, createMessage(0))).isSameAs(first);
    }
  }

  @Test
  void distinctMessagesAreTruncatedUntilOthersAreReleased() {
    List<String> kept =
        IntStream.range(0, 2_000)
            .mapToObj(index -> messages.replaceMessage(null, createMessage(index)))
            .toList();
    assertThat(kept.getFirst()).isEqualTo(createMessage(0));
    assertThat(kept.getLast()).hasSize(FailureMessages.TRUNCATED_LENGTH).startsWith("1999 ");

    kept.forEach(message -> messages.replaceMessage(message, null));

    for (int index = 2_000; index < 3_000; index++) {
      assertThat(messages.replaceMessage(null, createMessage(index)))
          .isEqualTo(createMessage(index));
    }
  }

  private static String createMessage(int index) {
    return index + " " + "x".repeat(1_990);
  }
}
