package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static java.util.stream.Collectors.joining;

import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FunctionInfo;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutState;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.StaleCause;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.protocol.VersionedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Lists the durable content of a single node as sorted lines, without changing it. Fields are named
 * explicitly, so that a new protocol field does not change the lines.
 */
final class StoredContent {
  private StoredContent() {}

  /** Lists the evidence, the facts and the rollouts, which a backup keeps too. */
  static List<String> listRecords(FactdClient client) {
    List<String> lines = new ArrayList<>();
    client
        .scanEvidence("")
        .forEachRemaining(
            record ->
                lines.add(
                    "evidence %s version=%s value=%s%s"
                        .formatted(
                            record.getKey(),
                            record.getVersion(),
                            record.getValue().toStringUtf8(),
                            record.getTtlRemainingMs() > 0 ? " expires" : "")));
    client
        .scanFacts("")
        .forEachRemaining(fact -> lines.add(describeFact(client, fact.getDefinition().getKey())));
    client.listFunctions().stream()
        .map(FunctionInfo::getRollout)
        .filter(rollout -> rollout.getState() != RolloutState.ROLLOUT_STATE_NONE)
        .forEach(rollout -> lines.add(describeRollout(rollout)));
    return lines.stream().sorted().toList();
  }

  /** Requires that every subscription has an unacknowledged notice of each shard's last commit. */
  static List<String> listContent(FactdClient client) {
    List<String> lines = new ArrayList<>(listRecords(client));
    NodeStatus status = client.getNodeStatus();
    lines.add("tombstones count=" + status.getTombstoneCount());
    for (ShardStatus shard : status.getShardsList()) {
      lines.add("shard %s last_version=%s".formatted(shard.getShard(), shard.getLastVersion()));
      for (SubscriptionStatus subscription : shard.getLeader().getSubscriptionsList()) {
        lines.add(
            "subscription %s shard=%s prefix=%s lag_count=%s"
                .formatted(
                    subscription.getName(),
                    shard.getShard(),
                    subscription.getPrefix(),
                    subscription.getLagCount()));
        lines.addAll(describeNotices(client, subscription.getName(), shard));
      }
    }
    return lines.stream().sorted().toList();
  }

  private static String describeFact(FactdClient client, String key) {
    LookupResult result = client.lookup(key, LookupOptions.DEFAULT.withStaleValue());
    ExplainResponse fact = client.explain(key);
    // Only format 4 and later store these.
    String commit =
        fact.getCommitTimeMs() == 0
            ? ""
            : " commit_time_ms=%s function_version=%s"
                .formatted(fact.getCommitTimeMs(), fact.getFunctionVersion());
    return String.join(
        " ",
        "fact " + key + commit,
        "status=" + result.getStatus(),
        "version=" + result.getVersion(),
        "value=" + result.getValue().toStringUtf8(),
        "stale_value=" + result.getStaleValue().toStringUtf8(),
        "function=" + fact.getDefinition().getFunction(),
        "parameters=" + fact.getDefinition().getParameters().toStringUtf8(),
        "validated_revision=" + fact.getValidatedRevision(),
        "token=" + fact.getToken().getTerm() + "." + fact.getToken().getCounter(),
        "inputs=" + describeKeys(fact.getDirectInputsList()).collect(joining(",")),
        "closure=" + describeKeys(fact.getTransitiveEvidenceList()).sorted().collect(joining(",")),
        "stale_causes="
            + fact.getStaleCausesList().stream()
                .map(StaleCause::getKey)
                .sorted()
                .collect(joining(",")));
  }

  private static String describeRollout(Rollout rollout) {
    return "rollout %s state=%s versions=%s->%s target_percent=%s moved_percent=%s"
        .formatted(
            rollout.getFunction(),
            rollout.getState(),
            rollout.getFromVersion(),
            rollout.getToVersion(),
            rollout.getTargetPercent(),
            rollout.getMovedPercent());
  }

  private static Stream<String> describeKeys(List<VersionedKey> keys) {
    return keys.stream().map(key -> key.getKey() + "@" + key.getVersion());
  }

  private static List<String> describeNotices(
      FactdClient client, String subscription, ShardStatus shard) {
    Queue<NoticeBatch> batches = new ConcurrentLinkedQueue<>();
    try (NoticeConsumer _ =
        client.consumeWithManualAcknowledgement(
            subscription,
            batch -> {
              if (batch.getShard() == shard.getShard()) {
                batches.add(batch);
              }
            })) {
      waitUntil(
          subscription + " receives version " + shard.getLastVersion(),
          () -> batches.stream().anyMatch(next -> next.getLastVersion() == shard.getLastVersion()));
    }
    return batches.stream()
        .flatMap(batch -> batch.getNoticesList().stream())
        .distinct()
        .map(notice -> describeNotice(subscription, notice))
        .toList();
  }

  private static String describeNotice(String subscription, Notice notice) {
    return "notice %s %s version=%s revision=%s is_unchanged=%s is_deleted=%s"
        .formatted(
            subscription,
            notice.getKey(),
            notice.getVersion(),
            notice.getRevision(),
            notice.getIsUnchanged(),
            notice.getIsDeleted());
  }
}
