package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.replica.ReplicaLoop;
import dev.factd.core.api.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaLoopTest {
  private static final int TASK_COUNT = 100;

  @Test
  void tasksOfAReplicaOvertakeTheShardsBacklogInOrderAndDoNotStarveIt() {
    List<String> order = new ArrayList<>();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    try (EventLoops loops = new EventLoops()) {
      EventLoop loop = loops.getShardLoop(0);
      ReplicaLoop replicaLoop = loop.getReplicaLoop();

      loop.execute(
          () -> {
            listNames("repair").forEach(name -> loop.execute(() -> order.add(name)));
            loop.execute(() -> completion.complete(null));
            listNames("raft").forEach(name -> replicaLoop.execute(() -> order.add(name)));
          });
      completion.join();
    }

    assertThat(order)
        .startsWith("raft 0")
        .endsWith("repair 99")
        .containsSubsequence(listNames("raft"));
    assertThat(order).containsSubsequence("repair 0", "raft 99");
  }

  private static List<String> listNames(String prefix) {
    return IntStream.range(0, TASK_COUNT).mapToObj(index -> prefix + " " + index).toList();
  }
}
