package dev.factd.launcher;

import com.google.common.base.Joiner;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}: its process, its files and its faults. Thread-safe. */
public final class LocalNode {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final String MAIN_CLASS = "dev.factd.cli.Main";

  private final int id;
  private final PortBlock ports;
  private final Path dataDirectory;
  private final Path savedDataDirectory;
  private final Path logFile;
  private final FaultFile faultFile;
  private final LocalCluster.Builder cluster;
  private final ClientOptions statusOptions;

  /** Every process of this node so far. Only the last one may be alive. */
  private final List<JavaProcess> processes = new CopyOnWriteArrayList<>();

  private volatile boolean isRemoved;
  private volatile @Nullable Path build;

  LocalNode(int id, PortBlock ports, LocalCluster.Builder cluster) throws IOException {
    this.id = id;
    this.ports = ports;
    Path directory = cluster.getDirectory();
    dataDirectory = cluster.getDataDirectory(id);
    savedDataDirectory = directory.resolve("node-" + id + ".saved");
    logFile = directory.resolve("node-" + id + ".log");
    faultFile = new FaultFile(directory.resolve("faults-" + id + ".properties"));
    this.cluster = cluster;
    build = cluster.getServerBuild();
    statusOptions =
        cluster.createClientOptions(getEndpoint()).withPinned(true).withTimeout(STATUS_TIMEOUT);
  }

  /** Describes {@code factd server}, without the node's addresses. */
  public static JavaProcess.Builder describeServer(int nodeId, Path dataDirectory, Path logFile) {
    return JavaProcess.builder(MAIN_CLASS, logFile)
        .setProfile(JvmProfile.NODE)
        .addArguments("server", "--node-id", Integer.toString(nodeId))
        .addArguments("--data-directory", dataDirectory.toString());
  }

  public int getId() {
    return id;
  }

  /** host:port of the gRPC API. */
  public String getEndpoint() {
    return PortBlock.HOST + ":" + ports.getClientPort(id);
  }

  /** host:port of the HTTP API, if the cluster enables it. */
  public String getHttpEndpoint() {
    return PortBlock.HOST + ":" + ports.getHttpPort(id);
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getLogFile() {
    return logFile;
  }

  /** The most recently started process. */
  public JavaProcess getProcess() {
    return processes.getLast();
  }

  public boolean isAlive() {
    return !processes.isEmpty() && getProcess().isAlive();
  }

  /** Describes the node for {@link FactdClient#addNode}. */
  public NodeInfo getNodeInfo() {
    return NodeInfo.newBuilder()
        .setId(id)
        .setZone(cluster.getZone(id))
        .setClientAddress(getEndpoint())
        .setPeerAddress(PortBlock.HOST + ":" + ports.getPeerPort(id))
        .build();
  }

  /** HOST:CLIENT_PORT:PEER_PORT, as the commands take it. */
  public String getAddress() {
    return getEndpoint() + ":" + ports.getPeerPort(id);
  }

  /** Takes the node out of {@link LocalCluster#getMemberNodes}. Call it before the removal. */
  public void markRemoved() {
    cluster.hasRemovedNode = true;
    isRemoved = true;
  }

  /** Like {@link LocalCluster.Builder#setServerBuild}, for this node's later processes. */
  public void setBuild(@Nullable Path value) {
    build = LocalCluster.Builder.checkBuild(value);
  }

  @Nullable Path getBuild() {
    return build;
  }

  public boolean isRemoved() {
    return isRemoved;
  }

  /**
   * Kills the process if it is alive, and starts a new one. Does not wait until it is ready.
   *
   * @param extraArguments flags of {@code factd server} for this start only
   */
  public synchronized void restart(String... extraArguments) throws IOException {
    kill();
    processes.add(cluster.describeProcess(this, ports).addArguments(extraArguments).start());
  }

  /** An older build ignores the variable, whereas it would refuse the flag --auto-init. */
  synchronized void startFirstProcess(boolean isAutoInit) throws IOException {
    JavaProcess.Builder process = cluster.describeProcess(this, ports);
    processes.add(process.setVariable("FACTD_AUTO_INIT", Boolean.toString(isAutoInit)).start());
  }

  /** Sends SIGKILL and waits for the exit. */
  public synchronized void kill() {
    if (isAlive()) {
      getProcess().kill();
    }
  }

  public synchronized void pause() throws IOException {
    getProcess().pause();
  }

  public synchronized void resume() throws IOException {
    getProcess().resume();
  }

  /** Kills the node and deletes its data directory. */
  public synchronized void wipe() throws IOException {
    kill();
    FileUtils.deleteDirectory(dataDirectory.toFile());
  }

  /** Copies the data directory. A running node is paused meanwhile, as if it had crashed. */
  public synchronized void saveDataDirectory() throws IOException {
    boolean isRunning = isAlive() && !getProcess().isPaused();
    FileUtils.deleteDirectory(savedDataDirectory.toFile());
    if (isRunning) {
      pause();
    }
    try {
      FileUtils.copyDirectory(dataDirectory.toFile(), savedDataDirectory.toFile());
    } finally {
      if (isRunning) {
        resume();
      }
    }
  }

  /** Kills the node and replaces its data directory by the last saved copy. */
  public synchronized void restoreDataDirectory() throws IOException {
    wipe();
    FileUtils.copyDirectory(savedDataDirectory.toFile(), dataDirectory.toFile());
  }

  /** Delays every peer message that the node sends. 0 ends the delay. */
  public void setDelayMillis(int delayMillis) throws IOException {
    faultFile.setProperty("delay_ms", delayMillis);
  }

  /** Delays all that the node sends to gRPC clients. 0 ends the delay. */
  public void setClientDelayMillis(int delayMillis) throws IOException {
    faultFile.setProperty("client_delay_ms", delayMillis);
  }

  /** Limits {@link #setDelayMillis} to the messages to these peers. Empty means all. */
  public void limitDelayTo(Collection<Integer> nodeIds) throws IOException {
    faultFile.setProperty("delay_to", Joiner.on(',').join(nodeIds));
  }

  /** While true, the node forwards no message between two other nodes. */
  public void setRelayDisabled(boolean isDisabled) throws IOException {
    faultFile.setProperty("relay_disabled", isDisabled);
  }

  /** Delays each disk sync. 0 ends the delay. */
  public void setSyncDelayMillis(int delayMillis) throws IOException {
    faultFile.setProperty("sync_delay_ms", delayMillis);
  }

  /** Drops the node's messages to exactly these peers. */
  public void setUnreachablePeers(Collection<Integer> nodeIds) throws IOException {
    faultFile.dropMessagesOnlyTo(nodeIds);
  }

  /** While true, log and snapshot writes fail, and the node exits at the first one. */
  public void setDiskFull(boolean isDiskFull) throws IOException {
    faultFile.setProperty("disk_full", isDiskFull);
  }

  /** Returns empty if the node is down, paused, or does not answer in time. */
  public Optional<NodeStatus> fetchStatus() {
    if (!isAlive() || getProcess().isPaused()) {
      return Optional.empty();
    }
    try (FactdClient client = FactdClient.connect(statusOptions)) {
      return Optional.of(client.getNodeStatus());
    } catch (FactdException _) {
      return Optional.empty();
    }
  }

  /** The sum over all processes of this node so far. */
  public double getCpuSeconds() {
    return processes.stream().mapToDouble(JavaProcess::getCpuSeconds).sum();
  }

  /** See {@link ProcessCounters#addThreadUsages}. Covers all processes of this node so far. */
  public void addThreadUsages(Map<String, ThreadUsage> usagesByKind) {
    processes.forEach(process -> process.getCounters().addThreadUsages(usagesByKind));
  }

  /** The maximum over all processes of this node so far. */
  public long getPeakRssBytes() {
    return processes.stream().mapToLong(JavaProcess::getPeakRssBytes).max().orElse(0);
  }

  public long getDiskBytes() {
    return sumFileBytes(dataDirectory.toFile());
  }

  FaultFile getFaultFile() {
    return faultFile;
  }

  /** Unlike Files.walk, java.io.File tolerates files that the node deletes meanwhile. */
  public static long sumFileBytes(File file) {
    File[] children = file.listFiles();
    if (children == null) {
      return file.length();
    }
    long byteCount = 0;
    for (File child : children) {
      byteCount += sumFileBytes(child);
    }
    return byteCount;
  }
}
