package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A worker with one stream to every node. A faulty one is also a zombie, and fails at random. */
public final class Worker {
  private static final long HEARTBEAT_INTERVAL_NANOS = 100 * MILLISECOND;

  /**
   * The settings that a worker announces.
   *
   * @param functionVersions the deployed versions; the worker reconnects after they change
   * @param declaresSlots whether {@code capacity} is its slot_count or its capacity_per_shard
   * @param reportsStarts whether it reports and confirms the starts of its runs
   */
  public record Settings(
      String name,
      Map<String, Integer> functionVersions,
      int leaseMillis,
      int timeoutMillis,
      int capacity,
      boolean declaresSlots,
      boolean hasIndependentHeartbeats,
      boolean reportsStarts) {
    public WorkRequest createHelloRequest() {
      WorkerHello.Builder hello =
          WorkerHello.newBuilder()
              .setWorkerName(name)
              .setLeaseMs(leaseMillis)
              .setHasIndependentHeartbeats(hasIndependentHeartbeats)
              .setReportsStarts(reportsStarts);
      functionVersions.forEach(
          (function, version) ->
              hello.addFunctions(
                  FunctionOffer.newBuilder()
                      .setFunction(function)
                      .setVersion(version)
                      .setTimeoutMs(timeoutMillis)));
      WorkRequest.Builder request = WorkRequest.newBuilder().setHello(hello);
      return (declaresSlots
              ? request.setSlotCount(capacity)
              : request.setCapacityPerShard(capacity))
          .build();
    }
  }

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Catalog catalog;
  private final Settings settings;
  private final long workerId;
  private final SimulatedProcess.Loop loop;
  private final List<Connection> connections = new ArrayList<>();
  private double faultProbability;
  private boolean isBroken;

  public Worker(SimulatedCluster cluster, Catalog catalog, Settings settings) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.catalog = catalog;
    this.settings = settings;
    this.workerId = scheduler.getRandom().nextLong();
    this.loop = new SimulatedProcess(scheduler, settings.name, 0).createLoop("loop");
    connectToNewNodes();
    loop.schedule(HEARTBEAT_INTERVAL_NANOS, this::sendHeartbeats);
  }

  public Map<String, Integer> getFunctionVersions() {
    return settings.functionVersions;
  }

  /** Sets the probability of each kind of misbehavior for each lease. */
  public void setFaultProbability(double probability) {
    faultProbability = probability;
  }

  /** Every function of a broken worker throws at once. */
  public void setBroken(boolean isBroken) {
    this.isBroken = isBroken;
  }

  public ClientStream<WorkRequest, WorkResponse> getStream(int nodeId) {
    return connections.get(nodeId).stream;
  }

  /** Closes all streams. The worker reconnects, and its running jobs become zombies. */
  public void disconnect() {
    connections.forEach(connection -> connection.stream.close());
  }

  private void connectToNewNodes() {
    while (connections.size() < cluster.getNodes().size()) {
      connections.add(new Connection(connections.size()));
    }
  }

  private void sendHeartbeats() {
    connectToNewNodes();
    WorkerHello deployedHello = settings.createHelloRequest().getHello();
    for (int nodeId = 0; nodeId < connections.size(); nodeId++) {
      Connection connection = connections.get(nodeId);
      if (!connection.stream.isOpen() || !connection.hello.equals(deployedHello)) {
        connection.stream.close();
        connections.set(nodeId, new Connection(nodeId));
      } else if (!connection.jobs.isEmpty()) {
        connection.sendRequest(WorkRequest.getDefaultInstance());
      }
    }
    loop.schedule(HEARTBEAT_INTERVAL_NANOS, this::sendHeartbeats);
  }

  private boolean drawFault() {
    return scheduler.drawBoolean(faultProbability);
  }

  /** Resends a result to every node, as a worker does that got no outcome. */
  private void retryResult(Job job, Program.Result result) {
    for (Connection connection : connections) {
      connection.sendRequest(job.createResultRequest(result, true));
    }
  }

  private final class Connection {
    final WorkerHello hello;
    final ClientStream<WorkRequest, WorkResponse> stream;
    final Map<Job.Id, Job> jobs = new HashMap<>();
    private final List<Job> jobsWithUnreportedStart = new ArrayList<>();

    Connection(int nodeId) {
      WorkRequest helloRequest = settings.createHelloRequest();
      hello = helloRequest.getHello();
      stream =
          new ClientStream<>(
              cluster,
              nodeId,
              NodeApi::openWorkSession,
              response -> loop.execute(() -> handleResponse(response)));
      sendRequest(
          helloRequest.toBuilder().setHello(hello.toBuilder().setWorkerId(workerId)).build());
    }

    void sendRequest(WorkRequest request) {
      int heldCount = connections.stream().mapToInt(connection -> connection.jobs.size()).sum();
      WorkRequest.Builder builder = request.toBuilder();
      jobsWithUnreportedStart.stream()
          .filter(job -> jobs.containsKey(job.getId()))
          .forEach(job -> builder.addStarts(job.createRunStart()));
      jobsWithUnreportedStart.clear();
      stream.sendRequest(builder.setHeldLeaseCount(settings.declaresSlots ? heldCount : 0).build());
    }

    private void handleResponse(WorkResponse response) {
      for (LeaseBatch batch : response.getLeasesList()) {
        for (Lease lease : batch.getLeasesList()) {
          Job job = new Job(batch, lease, hello, catalog);
          jobs.put(job.getId(), job);
          if (settings.reportsStarts && drawFault()) {
            // The lease waits in the worker's queue.
            loop.schedule(drawLongDelayNanos(), () -> startJob(job));
          } else {
            startJob(job);
          }
        }
      }
      for (ReadResponse read : response.getReadsList()) {
        Job job = jobs.get(new Job.Id(read.getShard(), read.getTerm(), read.getCounter()));
        if (job != null && read.getOutcome() == Outcome.OUTCOME_ACCEPTED) {
          job.addInputs(read.getInputsList());
          continueJob(job);
        } else if (job != null) {
          jobs.remove(job.getId());
        }
      }
    }

    private void startJob(Job job) {
      if (settings.reportsStarts) {
        jobsWithUnreportedStart.add(job);
      }
      if (job.needsStartConfirmation()) {
        sendRequest(job.createConfirmationRequest());
      } else {
        continueJob(job);
      }
    }

    private void continueJob(Job job) {
      if (isBroken) {
        finishJob(job, new Program.Threw(Key.ofFact(job.getKey())));
        return;
      }
      Program.Result result = job.runProgram();
      if (result instanceof Program.Suspended suspended) {
        WorkRequest.Builder read = job.createReadRequest(suspended.key()).toBuilder();
        if (!suspended.key().isEvidence()) {
          read.getReadsBuilder(0)
              .addAllDefinitions(catalog.listReadDefinitions(suspended.key().name()));
        }
        sendRequest(read.build());
        return;
      }
      long computeNanos = job.getProgram().computeNanos();
      if (drawFault()) {
        computeNanos += drawLongDelayNanos();
      }
      if (scheduler.drawBoolean(faultProbability / 4)) {
        loop.pause(drawLongDelayNanos());
      }
      loop.schedule(computeNanos, () -> finishJob(job, result));
    }

    private long drawLongDelayNanos() {
      return scheduler.drawLogUniform(20 * MILLISECOND, 2_000 * MILLISECOND);
    }

    private void finishJob(Job job, Program.Result result) {
      jobs.remove(job.getId());
      if (!stream.isOpen()) {
        retryResult(job, result);
        return;
      }
      if (drawFault()) {
        // The commit that follows a failure report or a release must be rejected.
        sendRequest(
            job.createResultRequest(
                scheduler.drawElement(
                    List.of(
                        ResultKind.RESULT_KIND_FAIL,
                        ResultKind.RESULT_KIND_RELEASE,
                        ResultKind.RESULT_KIND_RENEW))));
      }
      sendRequest(job.createResultRequest(result, false));
      if (drawFault()) {
        sendRequest(job.createResultRequest(result, true));
      }
      if (scheduler.drawBoolean(faultProbability / 2)) {
        loop.schedule(
            scheduler.drawExponential(MILLISECOND),
            () -> {
              stream.close();
              loop.schedule(drawLongDelayNanos(), () -> retryResult(job, result));
            });
      }
    }
  }
}
