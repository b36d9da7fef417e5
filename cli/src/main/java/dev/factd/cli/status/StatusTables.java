package dev.factd.cli.status;

import static dev.factd.cli.common.Text.formatCount;

import dev.factd.cli.common.Text;
import dev.factd.client.NodeReport;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.SubscriptionStatus;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** The tables of the status command. */
public final class StatusTables {
  private StatusTables() {}

  static String formatNodes(List<NodeReport> reports) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("NODE", "ADDRESS", "STATE", "ROOT", "SHARDS", "LEADS", "FACT MEMORY", "OUTBOX"));
    for (NodeReport report : reports) {
      List<String> row = new ArrayList<>();
      row.add(Integer.toString(report.node().getId()));
      row.add(report.node().getClientAddress());
      NodeStatus status = report.status();
      row.add(getNodeState(report));
      if (status != null) {
        List<ShardStatus> shards = status.getShardsList();
        row.add(getRootRole(status));
        row.add(formatCount(shards.size()));
        row.add(formatCount(shards.stream().filter(ShardStatus::hasLeader).count()));
        row.add(formatSize(shards.stream().mapToLong(ShardStatus::getMemoryBytes).sum()));
        row.add(formatSize(shards.stream().mapToLong(ShardStatus::getOutboxBytes).sum()));
      }
      rows.add(row);
    }
    return Text.formatTable(rows);
  }

  static String formatFunctions(List<FunctionStatus> functions) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("FUNCTION", "VERSION", "WORKERS", "STALE", "FAILED", "OLDEST STALE"));
    for (FunctionStatus function : functions) {
      rows.add(
          List.of(
              function.getFunction(),
              Integer.toString(function.getVersion()),
              formatCount(function.getWorkerCount()),
              formatCount(function.getStaleCount()),
              formatCount(function.getFailedCount()),
              function.getStaleCount() == 0
                  ? "-"
                  : Text.formatSeconds(function.getOldestStaleMs())));
    }
    return Text.formatTable(rows);
  }

  public static String formatSubscriptions(List<SubscriptionStatus> subscriptions) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SUBSCRIPTION", "PREFIX", "CONSUMERS", "LAG"));
    for (SubscriptionStatus subscription : subscriptions) {
      rows.add(
          List.of(
              subscription.getName(),
              subscription.getPrefix(),
              formatCount(subscription.getConsumerCount()),
              subscription.getNeedsResynchronization()
                  ? "must resynchronize"
                  : formatCount(subscription.getLagCount())));
    }
    return Text.formatTable(rows);
  }

  static String getNodeState(NodeReport report) {
    NodeStatus status = report.status();
    return status == null ? "unreachable" : status.getIsReady() ? "ready" : "not ready";
  }

  private static String getRootRole(NodeStatus status) {
    if (status.getRoot().getIsLeader()) {
      return "leader";
    }
    int nodeId = status.getTopology().getNodeId();
    return status.getTopology().getRootVotersList().contains(nodeId) ? "voter" : "learner";
  }

  private static String formatSize(long byteCount) {
    return FileUtils.byteCountToDisplaySize(byteCount);
  }
}
