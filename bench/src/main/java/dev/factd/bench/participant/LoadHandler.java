package dev.factd.bench.participant;

import dev.factd.bench.control.Message;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.graph.LookupKeys;
import dev.factd.bench.sample.LookupSample;
import dev.factd.bench.sample.SampleWriter;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.OpenLoop;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.history.Event;
import dev.factd.client.LookupOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongToIntFunction;

/** A load generator process. Sender threads start the calls, and the SDK's I/O threads record. */
final class LoadHandler implements RoleHandler {
  private static final int CLOSED_LOOP_CLIENT_COUNT =
      Math.min(8, Runtime.getRuntime().availableProcessors());

  // Of all clients together. A fixed count would shrink each node's batches in a large cluster.
  private static final int MIN_OUTSTANDING_COUNT = 6144;
  private static final int OUTSTANDING_COUNT_PER_NODE = 768;

  /** A small client's caller sends its lookups itself, which one thread cannot do for a fleet. */
  private static final int CLIENTS_PER_SENDER = 50;

  /** One entry of {@code lookups} or one lookup_burst, with its sequence of facts. */
  private record Traffic(Message.Burst burst, boolean hasWarmup, LongToIntFunction facts) {}

  private final RoleContext context;
  private final Graph graph;
  private final RemoteKnowledge knowledge;
  private final SampleWriter<LookupSample> samples;
  private final List<LookupClient> clients = new ArrayList<>();
  private final List<Traffic> trafficEntries = new ArrayList<>();

  LoadHandler(RoleContext context) throws IOException {
    this.context = context;
    graph = context.graph();
    knowledge = context.knowledge();
    samples = new SampleWriter<>(context.directory(), LookupSample.FORMAT);
    Workload workload = context.configuration().workload();
    for (Workload.Lookups lookups : workload.lookups()) {
      addTraffic(new Message.Burst(0, workload.durationSeconds(), lookups), true);
    }
    context.configuration().bursts().forEach(burst -> addTraffic(burst, false));
  }

  @Override
  public long handleRequest(Message.Request request) throws InterruptedException {
    if (request instanceof Message.RunClosedLoop closedLoop) {
      return runClosedLoop(closedLoop);
    }
    if (request instanceof Message.RunOpenLoop openLoop) {
      runOpenLoop(openLoop);
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    clients.forEach(LookupClient::close);
    samples.close();
  }

  private void addTraffic(Message.Burst burst, boolean hasWarmup) {
    LookupKeys.createSequence(graph, burst.lookups(), trafficEntries.size())
        .ifPresent(facts -> trafficEntries.add(new Traffic(burst, hasWarmup, facts)));
  }

  private LookupClient createClient() {
    clients.add(new LookupClient(context));
    return clients.getLast();
  }

  private void runOpenLoop(Message.RunOpenLoop request) throws InterruptedException {
    Map<Integer, List<LookupClient>> clientsByCount = new HashMap<>();
    long startNanos = knowledge.toLocalNanos(request.startNanos());
    long endNanos =
        startNanos + Sleeps.toNanos(context.configuration().workload().durationSeconds());
    List<OpenLoop.Schedule> schedules = new ArrayList<>();
    for (Traffic traffic : trafficEntries) {
      Message.Burst burst = traffic.burst();
      int clientCount = getClientCount(burst.lookups());
      List<LookupClient> ownClients =
          clientsByCount.computeIfAbsent(clientCount, this::createOwnClients);
      double callRate = burst.lookups().ratePerSecond() / burst.lookups().batchSize();
      long fromNanos = startNanos + Sleeps.toNanos(burst.atSeconds());
      long toNanos = Math.min(endNanos, fromNanos + Sleeps.toNanos(burst.durationSeconds()));
      schedules.add(
          new OpenLoop.Schedule(
              fromNanos, toNanos, callRate, clientCount, createSender(ownClients, traffic, true)));
      if (traffic.hasWarmup()) {
        long warmupNanos = knowledge.toLocalNanos(request.warmupStartNanos());
        schedules.add(
            new OpenLoop.Schedule(
                warmupNanos,
                startNanos,
                callRate,
                clientCount,
                createSender(ownClients, traffic, false)));
      }
    }
    int maxClientCount = clientsByCount.values().stream().mapToInt(List::size).max().orElse(0);
    runSenders(schedules, Math.ceilDiv(maxClientCount, CLIENTS_PER_SENDER));
    waitUntilIdle();
  }

  private void runSenders(List<OpenLoop.Schedule> schedules, int threadCount) {
    int processCount = context.configuration().roleCount();
    try (ExecutorService senders = Executors.newCachedThreadPool()) {
      for (int index = 0; index < threadCount; index++) {
        int partition = context.getIndex() + index * processCount;
        RoleContext.exitOnFailure(
            CompletableFuture.runAsync(
                () -> runSender(schedules, partition, threadCount * processCount), senders));
      }
    }
  }

  private static void runSender(List<OpenLoop.Schedule> schedules, int partition, int count) {
    try {
      OpenLoop.runSchedules(schedules, partition, count);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void waitUntilIdle() throws InterruptedException {
    for (LookupClient client : clients) {
      client.waitUntilIdle();
    }
  }

  private int getClientCount(Workload.Lookups lookups) {
    return lookups.clientCount() == 0 ? context.configuration().roleCount() : lookups.clientCount();
  }

  /** Creates this process's share of {@code clientCount} clients. */
  private List<LookupClient> createOwnClients(int clientCount) {
    List<LookupClient> ownClients = new ArrayList<>();
    for (int index = context.getIndex();
        index < clientCount;
        index += context.configuration().roleCount()) {
      ownClients.add(createClient());
    }
    return ownClients;
  }

  private OpenLoop.Sender createSender(
      List<LookupClient> ownClients, Traffic traffic, boolean isMeasured) {
    Workload.Lookups lookups = traffic.burst().lookups();
    Family family = graph.getFamily(lookups.from());
    LookupOptions options = new LookupOptions(lookups.waitMillis(), false);
    long firstDraw = isMeasured ? 0 : Graph.FIRST_WARMUP_DRAW;
    int clientCount = getClientCount(lookups);
    int processCount = context.configuration().roleCount();
    return (requestNumber, scheduledNanos) -> {
      LookupClient client = ownClients.get((int) (requestNumber % clientCount) / processCount);
      LookupClient.Listener listener = lookup -> recordSample(lookup, lookups, scheduledNanos);
      long draw = firstDraw + requestNumber * lookups.batchSize();
      if (lookups.batchSize() == 1) {
        client.startLookup(family, traffic.facts().applyAsInt(draw), options, listener);
        return;
      }
      int[] facts = new int[lookups.batchSize()];
      for (int index = 0; index < facts.length; index++) {
        facts[index] = traffic.facts().applyAsInt(draw + index);
      }
      client.startBatch(family, facts, options, listener);
    };
  }

  private void recordSample(Event.Lookup lookup, Workload.Lookups lookups, long scheduledNanos) {
    long endNanos = knowledge.toCoordinatorNanos(lookup.endNanos());
    samples.append(
        new LookupSample(
            lookup.fact(),
            (short) context.getIndex(),
            lookup.status() == Event.Status.REFUSED,
            lookup.status() == Event.Status.VALID,
            lookups.waitMillis(),
            (int) lookup.version(),
            endNanos - (lookup.endNanos() - scheduledNanos),
            endNanos));
  }

  private long runClosedLoop(Message.RunClosedLoop request) throws InterruptedException {
    Family family = graph.getFamily(request.family());
    Interval window =
        new Interval(
            knowledge.toLocalNanos(request.startNanos()),
            knowledge.toLocalNanos(request.endNanos()));
    List<ClosedLoopLookups> loops = new ArrayList<>();
    for (int index = 0; index < CLOSED_LOOP_CLIENT_COUNT; index++) {
      int clientIndex = context.getIndex() * CLOSED_LOOP_CLIENT_COUNT + index;
      IndexSampler sampler = graph.createPeakSampler(family, clientIndex);
      loops.add(new ClosedLoopLookups(createClient(), family, sampler, window));
    }
    int nodeCount = context.configuration().endpoints().size();
    int outstandingCount = Math.max(MIN_OUTSTANDING_COUNT, OUTSTANDING_COUNT_PER_NODE * nodeCount);
    loops.forEach(loop -> loop.start(outstandingCount / CLOSED_LOOP_CLIENT_COUNT));
    Sleeps.sleepUntil(window.endNanos());
    waitUntilIdle();
    return loops.stream().mapToLong(ClosedLoopLookups::getAnswerCount).sum();
  }
}
