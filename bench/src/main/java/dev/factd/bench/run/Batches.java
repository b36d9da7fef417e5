package dev.factd.bench.run;

import dev.factd.bench.graph.Family;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Processes a family's ids in batches, with several blocking requests in flight. */
final class Batches implements AutoCloseable {
  private static final int MIN_CLIENT_COUNT = 4;
  private static final int MIN_THREAD_COUNT = 8;
  private static final int MAX_THREAD_COUNT = 96;
  private static final int MAX_CLIENT_COUNT = 16;
  private static final int MAX_BATCH_KEYS = 4096;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** Called on several threads at once. */
  @FunctionalInterface
  interface BatchTask {
    void processBatch(FactdClient client, List<Integer> ids) throws Exception;
  }

  private final List<FactdClient> clients;
  private final ExecutorService executor;
  private final int threadCount;

  Batches(ClientOptions options) {
    int nodeCount = options.endpoints().size();
    threadCount = Math.clamp(3L * nodeCount, MIN_THREAD_COUNT, MAX_THREAD_COUNT);
    executor = Executors.newFixedThreadPool(threadCount);
    clients =
        IntStream.range(0, Math.max(MIN_CLIENT_COUNT, Math.min(nodeCount, MAX_CLIENT_COUNT)))
            .mapToObj(_ -> FactdClient.connect(options))
            .toList();
  }

  /** {@code payloadBytes} estimates what each key adds to a request or response, beside itself. */
  void processFamily(Family family, int payloadBytes, BatchTask task)
      throws InterruptedException, ExecutionException {
    int keyBytes = family.getKey(family.getEndId() - 1).length();
    int batchSize = Math.clamp(MAX_BATCH_BYTES / (keyBytes + payloadBytes), 1, MAX_BATCH_KEYS);
    AtomicLong nextId = new AtomicLong(family.firstId());
    List<Callable<Boolean>> loops = new ArrayList<>();
    for (int thread = 0; thread < threadCount; thread++) {
      FactdClient client = clients.get(thread % clients.size());
      loops.add(
          () -> {
            long firstId;
            while ((firstId = nextId.getAndAdd(batchSize)) < family.getEndId()) {
              int endId = (int) Math.min(firstId + batchSize, family.getEndId());
              task.processBatch(client, IntStream.range((int) firstId, endId).boxed().toList());
            }
            return true;
          });
    }
    for (Future<Boolean> loop : executor.invokeAll(loops)) {
      loop.get();
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    clients.forEach(FactdClient::close);
  }
}
