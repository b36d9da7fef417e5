package dev.factd.cli.evidence;

import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.server.http.ProtoJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Read evidence records at one revision.")
public final class GetCommand extends ClientCommand {
  @Parameters(arity = "1..*", paramLabel = "KEY", description = "Evidence keys.")
  private List<String> keys = new ArrayList<>();

  @Option(names = "--raw", description = "Print only the exact bytes of a single value.")
  private boolean isRaw;

  @Override
  protected int execute(FactdClient client) throws IOException {
    if (isRaw) {
      return printRawValue(client);
    }
    int exitStatus = ExitStatus.OK;
    for (EvidenceRecord record : client.getAll(keys).getRecordsList()) {
      String state = "version " + record.getVersion() + "  " + Text.formatBytes(record.getValue());
      if (record.hasTtlRemainingMs()) {
        state += "  expires in " + Math.ceilDiv(record.getTtlRemainingMs(), 1000) + " s";
      }
      if (record.getVersion() == 0) {
        state = "NOT_FOUND";
        exitStatus = ExitStatus.NOT_FOUND;
      }
      printResult(
          Text.escapeControls(record.getKey()) + "  " + state, () -> ProtoJson.toObject(record));
    }
    return exitStatus;
  }

  private int printRawValue(FactdClient client) throws IOException {
    if (keys.size() != 1 || isJson()) {
      throw CommandException.createInvalidInput("--raw expects one key, and excludes --json");
    }
    EvidenceRecord record = client.get(keys.getFirst());
    if (record.getVersion() == 0) {
      throw new CommandException(
          ExitStatus.NOT_FOUND, "No evidence record has the key " + keys.getFirst());
    }
    record.getValue().writeTo(System.out);
    return System.out.checkError() ? ExitStatus.FAILURE : ExitStatus.OK;
  }
}
