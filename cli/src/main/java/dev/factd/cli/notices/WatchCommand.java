package dev.factd.cli.notices;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.LookupFormat;
import dev.factd.cli.common.ShutdownAction;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.server.http.ProtoJson;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "watch", description = "Print change notices as facts are committed.")
public final class WatchCommand extends ClientCommand {
  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description = {
        "Read and acknowledge this durable subscription. Default: a temporary one, which is"
            + " deleted on exit."
      })
  private @Nullable String subscription;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Only facts with this prefix. Creates the subscription if it does not exist.")
  private @Nullable String prefix;

  @Option(
      names = "--from-current-state",
      description = "First print the current state of every fact, then continue with no gap.")
  private boolean isFromCurrentState;

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "Exit after the batch that contains notice number N.")
  private long maxNoticeCount = Long.MAX_VALUE;

  @Option(
      names = "--include-values",
      description =
          "The notice of each commit carries its value and input versions. Creates the subscription if it does not exist.")
  private boolean includesValues;

  private final AtomicLong noticeCount = new AtomicLong();
  private final CompletableFuture<@Nullable Void> countReached = new CompletableFuture<>();

  @Override
  protected int execute(FactdClient client) {
    if (maxNoticeCount < 1) {
      throw CommandException.createInvalidInput(
          "--count must be at least 1, but is " + maxNoticeCount);
    }
    if (subscription != null) {
      consumeNotices(client, subscription, prefix != null || includesValues);
      return ExitStatus.OK;
    }
    String name = Limits.TEMPORARY_SUBSCRIPTION_PREFIX + "watch-" + UUID.randomUUID();
    try (ShutdownAction _ = new ShutdownAction(() -> client.unsubscribe(name))) {
      consumeNotices(client, name, true);
    }
    return ExitStatus.OK;
  }

  private void consumeNotices(FactdClient client, String name, boolean isCreating) {
    SubscribeRequest.Builder request = SubscribeRequest.newBuilder().setName(name);
    if (isCreating) {
      client.subscribe(
          request.setPrefix(prefix == null ? "" : prefix).setIncludeValues(includesValues).build());
    } else if (isFromCurrentState) {
      SubscriptionStatus stored = readSubscription(client, name);
      request.setPrefix(stored.getPrefix()).setIncludeValues(stored.getIncludeValues());
    }
    printDiagnostic("Watching subscription " + name + ". Ctrl-C stops.");
    try (NoticeConsumer consumer =
        isFromCurrentState
            ? client.consumeFromCurrentState(request.build(), this::printFact, this::printBatch)
            : client.consume(name, this::printBatch)) {
      CompletableFuture.anyOf(consumer.getTermination(), countReached).join();
    }
  }

  private static SubscriptionStatus readSubscription(FactdClient client, String name) {
    return SubscriptionCommand.listSubscriptions(client).stream()
        .filter(status -> status.getName().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new CommandException(
                    ExitStatus.NOT_FOUND,
                    "Subscription " + name + " does not exist. --prefix creates it."));
  }

  private void printFact(ScannedFact fact) {
    String key = fact.getDefinition().getKey();
    printResult(
        LookupFormat.formatText(key, fact.getResult()),
        () -> LookupFormat.toJsonObject(key, fact.getResult()));
  }

  /** Runs on the consumer's thread. The batch is acknowledged only if this returns. */
  private void printBatch(NoticeBatch batch) {
    for (Notice notice : batch.getNoticesList()) {
      printResult(formatNotice(notice), () -> ProtoJson.toObject(notice));
    }
    if (noticeCount.addAndGet(batch.getNoticesCount()) >= maxNoticeCount) {
      countReached.complete(null);
    }
  }

  private static String formatNotice(Notice notice) {
    String line =
        "%s  %s  version %s  revision %s"
            .formatted(
                Text.escapeControls(notice.getKey()),
                describeChange(notice),
                notice.getVersion(),
                notice.getRevision());
    String origin =
        notice.getCommitTimeMs() == 0
            ? ""
            : "  at %s by function v%s"
                .formatted(
                    Instant.ofEpochMilli(notice.getCommitTimeMs()), notice.getFunctionVersion());
    if (!notice.hasValue()) {
      return line + origin;
    }
    return line
        + "  "
        + Text.formatBytes(notice.getValue())
        + "  inputs "
        + notice.getInputsList().stream()
            .map(input -> Text.escapeControls(input.getKey()) + "@" + input.getVersion())
            .toList()
        + origin;
  }

  private static String describeChange(Notice notice) {
    if (notice.getIsDeleted()) {
      return "deleted";
    }
    if (notice.getIsWithdrawn()) {
      return "withdrawn";
    }
    return notice.getIsUnchanged() ? "unchanged" : "changed";
  }
}
