package dev.factd.cli.backup;

import dev.factd.cli.common.ConnectionOptions;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.OutputCommand;
import dev.factd.cli.common.Text;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.NodeReport;
import dev.factd.client.RetryableException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Topology;
import dev.factd.raft.storage.SnapshotFile;
import dev.factd.server.backup.BackupDirectory;
import dev.factd.server.backup.BackupSummary;
import dev.factd.server.backup.Restorer;
import dev.factd.server.config.NodeInfoConverter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Create, verify and restore backups of a whole cluster.",
    subcommands = {
      BackupCommand.CreateCommand.class,
      BackupCommand.VerifyCommand.class,
      BackupCommand.RestoreCommand.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand {
  @Command(name = "create", description = "Back up a running cluster. Requires the admin token.")
  static final class CreateCommand extends OutputCommand {

    @Mixin private final ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "BACKUP", description = "A new or empty directory.")
    private Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
      BackupDirectory backup = openBackup(directory);
      try (FactdClient client = connection.connect();
          Closeable _ = backup.createEmpty()) {
        BackupSummary summary;
        try {
          summary =
              CaptureRetries.runAttempts(
                  () -> createBackup(client, backup),
                  connection.toClientOptions().timeout(),
                  this::printDiagnostic);
        } catch (IOException | RuntimeException e) {
          backup.deleteCaptures();
          throw e;
        }
        printResult(
            "Created " + directory + ": " + formatSummary(summary), () -> toObject(summary));
      }
      return ExitStatus.OK;
    }

    private BackupSummary createBackup(FactdClient client, BackupDirectory backup)
        throws IOException, InterruptedException {
      ClientOptions options = connection.toClientOptions();
      int rootSourceId = selectRootSource(client.getNodeStatuses());
      Instant creationTime = Instant.now();
      Topology topology = client.getTopology();
      try (CaptureDownload download = new CaptureDownload(options, topology)) {
        download.downloadAll(backup, rootSourceId);
        return backup.completeBackup(
            topology.getShardsCount(), creationTime, options.token() != null);
      }
    }

    /** Prefers a ready node, and spares the root leader. */
    private int selectRootSource(List<NodeReport> reports) {
      List<NodeStatus> candidates = new ArrayList<>();
      for (NodeReport report : reports) {
        NodeStatus status = report.status();
        if (status != null && status.getIsDiskStalled()) {
          printDiagnostic(
              "Node " + report.node().getId() + " has a stalled disk, and is left out.");
        } else if (status != null) {
          candidates.add(status);
        }
      }
      return candidates.stream()
          .max(
              Comparator.comparing(NodeStatus::getIsReady)
                  .thenComparing(status -> !status.getRoot().getIsLeader()))
          .orElseThrow(
              () ->
                  new RetryableException(
                      ErrorCode.ERROR_CODE_UNAVAILABLE, "no node with a working disk answers"))
          .getTopology()
          .getNodeId();
    }
  }

  @Command(name = "verify", description = "Check that a backup can be restored. Needs no cluster.")
  static final class VerifyCommand extends OutputCommand {
    @Parameters(paramLabel = "BACKUP", description = "The directory of the backup.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
      BackupSummary summary = openBackup(directory).verifyBackup(Instant.now());
      printResult("Verified " + directory + ": " + formatSummary(summary), () -> toObject(summary));
      return ExitStatus.OK;
    }
  }

  @Command(name = "restore", description = "Write the data directories of a new cluster.")
  static final class RestoreCommand extends OutputCommand {
    @Parameters(paramLabel = "BACKUP", description = "The directory of the backup.")
    private Path directory;

    @Option(
        names = "--output-directory",
        required = true,
        paramLabel = "DIR",
        description = "Gets the data directory node-ID of each node.")
    private Path outputDirectory;

    @Option(
        names = "--nodes",
        required = true,
        split = ",",
        paramLabel = "NODE",
        converter = NodeInfoConverter.class,
        description = "All nodes of the new cluster, each as " + NodeInfoConverter.SYNTAX + ".")
    private List<NodeInfo> nodes;

    @Option(
        names = "--replicas",
        paramLabel = "N",
        description = "The replica count: 1, 3 or 5. Default: that of the backup.")
    private @Nullable Integer replicaCount;

    @Option(
        names = "--separate-copy",
        description =
            "Restore an independent cluster, which may run beside the original. The original's clients refuse it.")
    private boolean isSeparateCopy;

    @Option(
        names = "--min-base-version",
        paramLabel = "N",
        description =
            "New revisions, versions and token terms exceed N, and the clock in microseconds since 1970.")
    private long minBaseVersion;

    @Option(
        names = "--endpoints",
        paramLabel = "HOST:PORT,...",
        defaultValue = "${env:FACTD_ENDPOINTS}",
        description =
            "Further addresses at which the original must not run. Default: $FACTD_ENDPOINTS.")
    private @Nullable String endpoints;

    @Override
    public Integer call() throws IOException {
      Restorer restorer =
          new Restorer(outputDirectory, nodes, replicaCount)
              .setSeparateCopy(isSeparateCopy)
              .setMinBaseVersion(minBaseVersion);
      if (endpoints != null && !endpoints.isBlank()) {
        restorer.setEndpoints(ClientOptions.of(endpoints).endpoints());
      }
      Restorer.Result result = restorer.restoreBackup(openBackup(directory), Instant.now());
      StringBuilder text =
          new StringBuilder("Restored " + directory + ": " + formatSummary(result.backup()))
              .append(isSeparateCopy ? "" : "\nStop every old node that this host cannot reach.")
              .append("\nMove each directory to its host, and start all nodes:");
      for (NodeInfo node : nodes) {
        String peerAddress = node.getPeerAddress();
        text.append(
            String.format(
                Locale.ROOT,
                "\n  factd server --cluster-id %s --node-id %d --data-directory %s --address %s%s",
                result.clusterId(),
                node.getId(),
                restorer.resolveDataDirectory(node.getId()),
                node.getClientAddress(),
                peerAddress.substring(peerAddress.lastIndexOf(':'))));
      }
      text.append(
          "\nA backup has no credentials or configuration. Add --security-directory and your other options.");
      text.append("\nSet FACTD_MIN_EPOCH=")
          .append(result.baseVersion())
          .append(" for its clients, so that they refuse the old nodes.");
      Map<String, Object> object = toObject(result.backup());
      object.put("cluster_id", result.clusterId());
      object.put("base_version", result.baseVersion());
      object.put("min_epoch", result.baseVersion());
      printResult(text.toString(), () -> object);
      return ExitStatus.OK;
    }
  }

  /** Loads zstd first, so that a failure names its cause and precedes any download. */
  static BackupDirectory openBackup(Path directory) throws IOException {
    SnapshotFile.loadCompressionLibrary(List.of(Path.of(System.getProperty("java.io.tmpdir"))));
    return new BackupDirectory(directory);
  }

  private static String formatSummary(BackupSummary summary) {
    return String.format(
        Locale.ROOT,
        "revision %d of %s, %,d bytes\n"
            + "%,d evidence records, %,d facts in %d shards (%,d dangling), subscriptions: %s",
        summary.revision(),
        summary.creationTime(),
        summary.byteCount(),
        summary.evidenceCount(),
        summary.factCount(),
        summary.shardCount(),
        summary.danglingCount(),
        summary.subscriptionNames().stream().map(Text::escapeControls).toList());
  }

  private static Map<String, Object> toObject(BackupSummary summary) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("creation_time", summary.creationTime().toString());
    object.put("revision", summary.revision());
    object.put("byte_count", summary.byteCount());
    object.put("shard_count", summary.shardCount());
    object.put("evidence_count", summary.evidenceCount());
    object.put("fact_count", summary.factCount());
    object.put("dangling_count", summary.danglingCount());
    object.put("subscriptions", summary.subscriptionNames());
    return object;
  }
}
