package dev.factd.core.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * Counts the cost of the started requests that may still wait for capacity. The later stages keep
 * the order of each client. So a request leaves the window when it or a later one of its client
 * completes: it then waits for something other than capacity. Not thread-safe.
 */
final class RequestWindow {
  /** Invariant: completedCost <= startedCost. The two are equal only after its removal. */
  private static final class Client {
    long startedCost;
    long completedCost;
  }

  private final Long2ObjectOpenHashMap<Client> clients = new Long2ObjectOpenHashMap<>();
  private long totalCost;

  long getTotalCost() {
    return totalCost;
  }

  long getClientCost(long clientId) {
    Client client = clients.get(clientId);
    return client == null ? 0 : client.startedCost - client.completedCost;
  }

  /** Returns the action that records the completion of the request. */
  Runnable addRequest(long clientId, long cost) {
    Client client = clients.computeIfAbsent(clientId, _ -> new Client());
    client.startedCost += cost;
    totalCost += cost;
    return createCompletion(clientId, client);
  }

  /** Returns the action that records the completion of all present requests. */
  Runnable createTotalCompletion() {
    List<Runnable> completions =
        clients.long2ObjectEntrySet().stream()
            .map(entry -> createCompletion(entry.getLongKey(), entry.getValue()))
            .toList();
    return () -> completions.forEach(Runnable::run);
  }

  private Runnable createCompletion(long clientId, Client client) {
    long endCost = client.startedCost;
    return () -> {
      totalCost -= Math.max(0, endCost - client.completedCost);
      client.completedCost = Math.max(client.completedCost, endCost);
      if (client.completedCost == client.startedCost) {
        clients.remove(clientId, client);
      }
    };
  }
}
