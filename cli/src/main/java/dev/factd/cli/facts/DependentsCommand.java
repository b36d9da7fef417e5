package dev.factd.cli.facts;

import dev.factd.cli.common.Text;
import dev.factd.client.FactdClient;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.ListFactsRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dependents",
    description = "List the facts that depend on an evidence record or a fact, directly or not.")
public final class DependentsCommand extends ListCommand {
  @Parameters(paramLabel = "KEY", description = "An evidence key, or else a fact key.")
  private String key = "";

  @Option(
      names = "--fact",
      description = "KEY is a fact, although an evidence record has that key too.")
  private boolean isFact;

  @Option(
      names = "--include-unknown",
      description =
          "Also list the facts without a value that may depend on KEY, instead of failing.")
  private boolean includesUnknown;

  @Override
  ListFactsRequest.Builder createRequest(FactdClient client) {
    return ListFactsRequest.newBuilder()
        .setIncludeUnknown(includesUnknown)
        .setDependsOn(InputKey.newBuilder().setKind(findKind(client)).setKey(key));
  }

  private KeyKind findKind(FactdClient client) {
    if (!isFact && client.get(key).getVersion() > 0) {
      return KeyKind.KEY_KIND_EVIDENCE;
    }
    if (isFact || client.lookup(key).getStatus() != FactStatus.FACT_STATUS_NOT_FOUND) {
      return KeyKind.KEY_KIND_FACT;
    }
    printDiagnostic(
        "No evidence record or fact has the key "
            + Text.escapeControls(key)
            + ". These facts read it as absent evidence:");
    return KeyKind.KEY_KIND_EVIDENCE;
  }
}
