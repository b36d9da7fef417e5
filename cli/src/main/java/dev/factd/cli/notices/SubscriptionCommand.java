package dev.factd.cli.notices;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.status.ClusterSummary;
import dev.factd.cli.status.StatusTables;
import dev.factd.client.FactdClient;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.server.http.ProtoJson;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "subscription",
    description = "Manage durable subscriptions to change notices.",
    subcommands = {
      SubscriptionCommand.CreateCommand.class,
      SubscriptionCommand.DeleteCommand.class,
      SubscriptionCommand.ListCommand.class
    })
public final class SubscriptionCommand {
  @Command(name = "create", description = "Keep a notice of every later commit until it is read.")
  static final class CreateCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the subscription.")
    private String name = "";

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only facts with this prefix.")
    private String prefix = "";

    @Option(
        names = "--include-values",
        description = "The notice of each commit carries its value and input versions.")
    private boolean includesValues;

    @Override
    protected int execute(FactdClient client) {
      client.subscribe(
          SubscribeRequest.newBuilder()
              .setName(name)
              .setPrefix(prefix)
              .setIncludeValues(includesValues)
              .build());
      printResult("subscribed " + name, () -> ImmutableMap.of("name", name, "prefix", prefix));
      return ExitStatus.OK;
    }
  }

  @Command(name = "delete", description = "Delete a subscription and its unread notices.")
  static final class DeleteCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the subscription.")
    private String name = "";

    @Override
    protected int execute(FactdClient client) {
      client.unsubscribe(name);
      printResult("unsubscribed " + name, () -> Map.of("name", name));
      return ExitStatus.OK;
    }
  }

  @Command(name = "list", description = "List subscriptions and their backlogs.")
  static final class ListCommand extends ClientCommand {
    @Override
    protected int execute(FactdClient client) {
      List<SubscriptionStatus> subscriptions = listSubscriptions(client);
      printResult(
          StatusTables.formatSubscriptions(subscriptions),
          () -> Map.of("subscriptions", subscriptions.stream().map(ProtoJson::toObject).toList()));
      return ExitStatus.OK;
    }
  }

  static List<SubscriptionStatus> listSubscriptions(FactdClient client) {
    ClusterSummary summary = new ClusterSummary(client.getNodeStatuses());
    if (!summary.getLeaderlessShards().isEmpty()) {
      throw new CommandException(
          ExitStatus.UNAVAILABLE, "No leader answers for shards " + summary.getLeaderlessShards());
    }
    return summary.getSubscriptions();
  }
}
