package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupThreadTest {
  private final List<Throwable> errors = new CopyOnWriteArrayList<>();
  private final GroupThread thread = new GroupThread(0, errors::add);

  @Test
  void inlineTasksKeepTheOrderOfQueuedTasks() {
    List<Integer> numbers = new ArrayList<>();
    List<Integer> expectedNumbers = IntStream.range(0, 100_000).boxed().toList();
    for (int number : expectedNumbers) {
      if (!thread.tryRunInline(() -> number % 100 != 0 && numbers.add(number))) {
        thread.execute(() -> numbers.add(number));
      }
    }
    await().until(() -> thread.tryRunInline(() -> true));
    thread.stop(() -> {}).join();

    assertThat(numbers).isEqualTo(expectedNumbers);
    assertThat(errors).isEmpty();
  }

  @Test
  void failedInlineTaskStopsTheReplica() {
    RuntimeException error = new IllegalStateException("injected");
    thread.tryRunInline(
        () -> {
          throw error;
        });

    assertThat(errors).containsExactly(error);
    assertThat(thread.tryRunInline(() -> true)).isFalse();
    thread.stop(() -> {}).join();
  }
}
