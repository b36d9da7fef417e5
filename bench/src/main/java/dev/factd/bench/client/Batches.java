package dev.factd.bench.client;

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

/**
 * Processes one process's share of a family's ids in batches, with several blocking requests in
 * flight. Owned by one thread.
 */
public final class Batches implements AutoCloseable {
  private static final int THREADS_PER_NODE = 3;
  private static final int MIN_THREAD_COUNT = 8;
  private static final int MAX_THREAD_COUNT = 18;
  private static final int THREADS_PER_CLIENT = 2;
  private static final int MAX_BATCH_KEYS = 4096;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** Called on several threads at once, with consecutive ids. */
  @FunctionalInterface
  public interface BatchTask {
    void processBatch(FactdClient client, List<Integer> ids) throws Exception;
  }

  private final int shareIndex;
  private final int shareCount;
  private final List<FactdClient> clients;
  private final ExecutorService executor;
  private final int threadCount;

  /** The share consists of the batches whose number modulo shareCount is shareIndex. */
  public Batches(ClientOptions options, int shareIndex, int shareCount) {
    this.shareIndex = shareIndex;
    this.shareCount = shareCount;
    int totalThreadCount =
        Math.max(MIN_THREAD_COUNT, THREADS_PER_NODE * options.endpoints().size());
    threadCount = Math.min(MAX_THREAD_COUNT, Math.ceilDiv(totalThreadCount, shareCount));
    executor = Executors.newFixedThreadPool(threadCount);
    clients =
        IntStream.range(0, Math.ceilDiv(threadCount, THREADS_PER_CLIENT))
            .mapToObj(_ -> FactdClient.connect(options.withTimeout(Clients.BULK_TIMEOUT)))
            .toList();
  }

  /** {@code payloadBytes} estimates what each key adds to a request or response, beside itself. */
  public void processFamily(Family family, int payloadBytes, BatchTask task)
      throws InterruptedException, ExecutionException {
    int keyBytes = family.getKey(family.getEndId() - 1).length();
    int batchSize = Math.clamp(MAX_BATCH_BYTES / (keyBytes + payloadBytes), 1, MAX_BATCH_KEYS);
    AtomicLong nextId = new AtomicLong(family.firstId() + (long) shareIndex * batchSize);
    List<Callable<Boolean>> loops = new ArrayList<>();
    for (int thread = 0; thread < threadCount; thread++) {
      FactdClient client = clients.get(thread % clients.size());
      loops.add(
          () -> {
            long firstId;
            while ((firstId = nextId.getAndAdd((long) shareCount * batchSize))
                < family.getEndId()) {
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
