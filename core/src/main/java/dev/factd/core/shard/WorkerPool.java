package dev.factd.core.shard;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.Limits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connected workers and the functions that they offer. */
final class WorkerPool {
  private static final int DEFAULT_TIMEOUT_MILLIS = 300_000;

  private final ShardLeader leader;
  private final Map<WorkerSession, WorkerLink> links = new LinkedHashMap<>();
  // By name: a worker of another function with the same hash must not get a fact.
  private final Map<String, FunctionState> functions = new LinkedHashMap<>();

  // The function for which canStartAny was last true.
  private @Nullable FunctionState startable;

  private int nextFunctionId;
  private volatile int tickFunctionCount;

  WorkerPool(ShardLeader leader) {
    this.leader = leader;
  }

  Collection<WorkerLink> getLinks() {
    return links.values();
  }

  Collection<FunctionState> getFunctions() {
    return functions.values();
  }

  FunctionState getFunction(FactRecord record) {
    return getFunction(record.getFunction());
  }

  private FunctionState getFunction(String name) {
    FunctionState function = functions.get(name);
    if (function == null) {
      function = new FunctionState(nextFunctionId++, name, KeyHash.of(KeyHash.FUNCTION, name));
      functions.put(name, function);
      refreshFunction(function);
    }
    return function;
  }

  /** Returns the number of known functions at the last tick. Any thread may call it. */
  int getFunctionCount() {
    return tickFunctionCount;
  }

  /** Near the limit, forgets the functions that have neither a stale fact nor a worker. */
  void removeUnusedFunctions() {
    if (functions.size() > Limits.MAX_FUNCTION_COUNT / 2) {
      functions
          .values()
          .removeIf(function -> function.staleCount == 0 && function.offers.isEmpty());
    }
    tickFunctionCount = functions.size();
  }

  /** Whether the limit leaves room for those of {@code names} that are new. */
  boolean hasRoomForFunctions(List<String> names) {
    long newCount = names.stream().filter(name -> !functions.containsKey(name)).count();
    return newCount == 0 || functions.size() + newCount <= Limits.MAX_FUNCTION_COUNT;
  }

  void onFunctionChange(long hash) {
    for (FunctionState function : functions.values()) {
      if (function.hash == hash) {
        refreshFunction(function);
      }
    }
  }

  /** Reads the function's version again, and finds the workers that have it. */
  void refreshFunction(FunctionState function) {
    function.revision = leader.evidence.getVersion(function.hash);
    RootRecord row = leader.evidence.getRecord(function.hash);
    function.version = EvidenceTable.getFunctionVersion(row);

    function.relistOffers();
    if (function.workerCount > 0) {
      List<Task> tasks = List.copyOf(function.tasksWithoutWorker);
      function.tasksWithoutWorker.clear();
      for (Task task : tasks) {
        if (task.state == Task.State.NO_WORKER) {
          leader.tasks.enqueue(task, false);
        }
      }
    }
    leader.scheduler.requestGrants();
  }

  void addWorker(WorkerSession session) {
    if (links.containsKey(session)) {
      return;
    }
    WorkerLink link = new WorkerLink(session);
    links.put(session, link);
    for (FunctionOffer announced : session.hello.getFunctionsList()) {
      FunctionState function = getFunction(announced.getFunction());
      long timeout = WorkerSession.toNanos(announced.getTimeoutMs(), DEFAULT_TIMEOUT_MILLIS);
      FunctionState.Offer offer =
          new FunctionState.Offer(
              link, function, link.offers.size(), announced.getVersion(), timeout);
      link.offers.add(offer);
      // Each shard has its own order, so that the first few repairs go to different workers.
      function.offers.add(leader.random.nextInt(function.offers.size() + 1), offer);
      refreshFunction(function);
    }
    admitWorker(link);
  }

  /** A barrier that started before the stream arrived must not grant leases on it. */
  private void admitWorker(WorkerLink link) {
    if (links.containsKey(link.session)) {
      leader.replica.runAsConfirmedLeader(
          _ -> {
            link.isAdmitted = true;
            onCapacityChange(link.session);
          },
          _ -> leader.execute(() -> admitWorker(link)));
    }
  }

  void removeWorker(WorkerSession session) {
    WorkerLink link = links.remove(session);
    if (link != null) {
      // The end of a lease lists its worker's offers again, so the leases end first.
      leader.leases.revokeAll(link);
      for (FunctionState.Offer offer : link.offers) {
        offer.function.offers.remove(offer);
        refreshFunction(offer.function);
      }
    }
  }

  void onCapacityChange(WorkerSession session) {
    WorkerLink link = links.get(session);
    if (link != null) {
      link.listOffers();
      leader.scheduler.requestGrants();
    }
  }

  /** Spares the search of all lanes while every worker is full. */
  boolean canStartAny(int priority) {
    if (startable != null && startable.staleCount > 0 && startable.canStart(priority)) {
      return true;
    }
    for (FunctionState function : functions.values()) {
      if (function.staleCount > 0 && function.canStart(priority)) {
        startable = function;
        return true;
      }
    }
    return false;
  }

  /** Returns the number of leases that all workers together accept from this shard. */
  long getTotalCapacity() {
    return links.keySet().stream().mapToLong(WorkerSession::getCapacity).sum();
  }
}
