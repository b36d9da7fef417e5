package dev.factd.cli.facts;

import dev.factd.cli.common.WriteCommand;
import dev.factd.protocol.Change;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "redefine", description = "Replace the definition of a fact, which makes it stale.")
public final class RedefineCommand extends WriteCommand {
  @Mixin private final DefinitionArguments arguments = new DefinitionArguments();

  @Override
  protected List<Change> createChanges() {
    return List.of(Change.newBuilder().setRedefineFact(arguments.toDefinition()).build());
  }
}
