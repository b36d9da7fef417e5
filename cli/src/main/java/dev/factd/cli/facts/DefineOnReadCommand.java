package dev.factd.cli.facts;

import com.google.common.collect.ImmutableList;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.WriteCommand;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.Put;
import dev.factd.protocol.SystemKeys;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "define-on-read",
    description = "Let lookups and functions define the facts that they read, by key prefix.",
    subcommands = {
      DefineOnReadCommand.EnableCommand.class,
      DefineOnReadCommand.DisableCommand.class,
      DefineOnReadCommand.ListCommand.class
    })
public final class DefineOnReadCommand {
  @Command(name = "enable", description = "Enable define on read for a prefix.")
  static final class EnableCommand extends WriteCommand {
    @Parameters(paramLabel = "PREFIX", description = "A prefix of fact keys.")
    private String prefix = "";

    @Override
    protected List<Change> createChanges() {
      Put.Builder put = Put.newBuilder().setKey(SystemKeys.DEFINE_ON_READ_PREFIX + prefix);
      return List.of(Change.newBuilder().setPut(put).build());
    }
  }

  @Command(name = "disable", description = "Remove an enabled prefix. Its facts stay.")
  static final class DisableCommand extends WriteCommand {
    @Parameters(paramLabel = "PREFIX", description = "The prefix, as it was enabled.")
    private String prefix = "";

    @Override
    protected List<Change> createChanges() {
      return List.of(
          Change.newBuilder().setDeleteEvidence(SystemKeys.DEFINE_ON_READ_PREFIX + prefix).build());
    }
  }

  @Command(name = "list", description = "List the enabled prefixes. It scans the evidence.")
  static final class ListCommand extends ClientCommand {
    @Override
    protected int execute(FactdClient client) {
      for (EvidenceRecord record :
          ImmutableList.copyOf(client.scanEvidence(SystemKeys.DEFINE_ON_READ_PREFIX))) {
        String prefix = record.getKey().substring(SystemKeys.DEFINE_ON_READ_PREFIX.length());
        printResult(prefix + "*", () -> Map.of("prefix", prefix));
      }
      return ExitStatus.OK;
    }
  }
}
