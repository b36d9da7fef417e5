package dev.factd.cli.facts;

import dev.factd.cli.common.WriteCommand;
import dev.factd.protocol.Change;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "invalidate", description = "Recompute facts although their inputs are unchanged.")
public final class InvalidateCommand extends WriteCommand {
  @Parameters(arity = "1..*", paramLabel = "KEY", description = "Fact keys.")
  private List<String> keys = new ArrayList<>();

  @Override
  protected List<Change> createChanges() {
    return keys.stream().map(key -> Change.newBuilder().setInvalidateFact(key).build()).toList();
  }
}
