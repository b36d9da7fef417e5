package dev.factd.bench.run;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.FormatMethod;
import dev.factd.bench.control.Message;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.report.MeasuredRun;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.client.ClientOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The processes and shared state of one run. Thread-safe. The thread that creates it owns the run,
 * and is interrupted when a thread from {@link #startThread} fails.
 */
public final class Run implements MeasuredRun, AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** The history's clock id of the coordinator and of local participants. */
  public static final long COORDINATOR_CLOCK_ID = 0;

  private final Workload workload;
  private final BenchOptions options;
  private final Path directory;
  private final PrintWriter progress;
  private final Graph graph;
  private final Measurements measurements = new Measurements();
  private final Closer resources = Closer.create();
  private final Thread owner = Thread.currentThread();
  private final Set<FutureTask<?>> threads = ConcurrentHashMap.newKeySet();
  private final long creationNanos = System.nanoTime();
  private final HistoryWriter history;
  private final @Nullable LocalCluster cluster;
  private final Nodes nodes;
  private final Participants participants;
  private final EvidenceWriter writer;
  private final ClusterMonitor monitor;
  private final Faults faults;
  private final Probes probes = new Probes(this);
  private volatile Topology topology = Topology.getDefaultInstance();
  private volatile @Nullable Interval window;
  private @Nullable Throwable failure;
  private boolean isClosed;

  /** Starts the nodes, unless the options name endpoints. */
  Run(Workload workload, BenchOptions options, Path directory, PrintWriter progress)
      throws IOException, InterruptedException, TimeoutException {
    this.workload = workload;
    this.options = options;
    this.directory = directory;
    this.progress = progress;
    graph = new Graph(workload);
    try {
      Files.createDirectories(getHistoryDirectory());
      history = new HistoryWriter(getHistoryDirectory(), "coordinator", COORDINATOR_CLOCK_ID);
      resources.register(history::close);
      participants = new Participants(this);
      cluster = options.endpoints.isEmpty() ? startCluster() : null;
      nodes = cluster == null ? resources.register(new RemoteNodes(this)) : new LocalNodes(cluster);
      resources.register(participants::close);
      resources.register(probes::close);
      writer = new EvidenceWriter(this);
      resources.register(writer::close);
      monitor = new ClusterMonitor(this);
      resources.register(monitor::close);
      faults = new Faults(this);
    } catch (IOException | InterruptedException | TimeoutException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  @Override
  public Workload getWorkload() {
    return workload;
  }

  public BenchOptions getOptions() {
    return options;
  }

  @Override
  public Graph getGraph() {
    return graph;
  }

  @Override
  public Measurements getMeasurements() {
    return measurements;
  }

  /** Holds the nodes' data, every process's log and the history directory. */
  public Path getDirectory() {
    return directory;
  }

  @Override
  public Path getHistoryDirectory() {
    return directory.resolve("history");
  }

  /** The coordinator's history file. */
  public HistoryWriter getHistory() {
    return history;
  }

  public boolean hasLocalCluster() {
    return cluster != null;
  }

  /** Requires {@link #hasLocalCluster}. */
  public LocalCluster getCluster() {
    return Objects.requireNonNull(cluster);
  }

  public List<String> getEndpoints() {
    return cluster == null ? options.endpoints : cluster.getEndpoints();
  }

  public ClientOptions createClientOptions() {
    return options.credentials.createClientOptions(getEndpoints());
  }

  /** The topology before the load. */
  @Override
  public Topology getTopology() {
    return topology;
  }

  /** The scheduled interval of the traffic. Known from shortly before it starts. */
  @Override
  public Interval getWindow() {
    return Objects.requireNonNull(window);
  }

  public Participants getParticipants() {
    return participants;
  }

  public EvidenceWriter getWriter() {
    return writer;
  }

  public Probes getProbes() {
    return probes;
  }

  public Faults getFaults() {
    return faults;
  }

  /** Prints a line with the time: since the measurement's start, once that is known. */
  @FormatMethod
  public void printProgress(String format, @Nullable Object... arguments) {
    Interval measurement = window;
    long originNanos = measurement == null ? creationNanos : measurement.startNanos();
    progress.printf(
        Locale.ROOT,
        "%7.1f s  %s%n",
        (System.nanoTime() - originNanos) / 1e9,
        format.formatted(arguments));
    progress.flush();
  }

  /** Runs {@code action} on a new thread. If it throws without being cancelled, the run fails. */
  public Future<?> startThread(String name, RunAction action) {
    FutureTask<?> task = createTask(action);
    Thread.ofPlatform().daemon().name(name).start(task);
    return task;
  }

  /** Like {@link #startThread}, but the caller must run the task. */
  FutureTask<?> createTask(RunAction action) {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              action.runAction(this);
              return true;
            }) {
          @Override
          protected void done() {
            threads.remove(this);
            if (state() == State.FAILED) {
              reportFailure(exceptionNow());
            }
          }
        };
    threads.add(task);
    return task;
  }

  /** Interrupts the run's threads, and kills its processes. The files stay. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      isClosed = true;
      if (failure != null) {
        var _ = Thread.interrupted();
      }
    }
    threads.forEach(thread -> thread.cancel(true));
    resources.close();
  }

  /** Throws the first failure of a thread, if any. */
  synchronized void checkThreads() throws ExecutionException {
    if (failure != null) {
      throw new ExecutionException(failure.getMessage(), failure);
    }
  }

  ClusterMonitor getMonitor() {
    return monitor;
  }

  synchronized void setTopology(Topology value) {
    topology = value;
  }

  /** The cluster replaces a silent root voter by itself. */
  synchronized void setRootVoters(List<Integer> voterIds) {
    topology = topology.toBuilder().clearRootVoters().addAllRootVoters(voterIds).build();
  }

  void setWindow(Interval value) {
    window = value;
  }

  Nodes getNodes() {
    return nodes;
  }

  /** Ends the nodes that agents run. */
  void finishNodeAgents() throws IOException {
    if (nodes instanceof RemoteNodes remoteNodes) {
      remoteNodes.finishAgents();
    }
  }

  /** Returns 0 unless the nodes are local or have agents. */
  double sumServerCpuSeconds() {
    return nodes.listUsages().stream().mapToDouble(Message.NodeUsage::cpuSeconds).sum();
  }

  private synchronized void reportFailure(Throwable cause) {
    if (failure == null && !isClosed) {
      failure = cause;
      owner.interrupt();
    }
  }

  private LocalCluster startCluster() throws IOException, InterruptedException, TimeoutException {
    LocalCluster started =
        LocalCluster.builder(directory)
            .setNodeCount(workload.cluster().nodeCount())
            .setZoneCount(workload.cluster().zoneCount())
            .setServerBuild(options.serverBuild)
            // The address at which ProcessCounters reaches a node's management agent.
            .addJvmOptions("-Djava.rmi.server.hostname=127.0.0.1")
            .addServerArguments("--replicas", Integer.toString(workload.cluster().replicaCount()))
            .addServerArguments(options.serverArguments.toArray(String[]::new))
            .startAndWait(START_TIMEOUT);
    resources.register(started::close);
    return started;
  }
}
