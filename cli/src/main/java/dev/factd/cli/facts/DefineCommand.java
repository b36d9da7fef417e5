package dev.factd.cli.facts;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.ClientCommand;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "define", description = "Define a fact. Repeating a definition changes nothing.")
public final class DefineCommand extends ClientCommand {
  @Mixin private final DefinitionArguments arguments = new DefinitionArguments();

  @Override
  protected int execute(FactdClient client) {
    Definition definition = arguments.toDefinition();
    String key = definition.getKey();
    DefineResponse response = client.define(definition);
    if (response.getConflictingKeysCount() > 0) {
      throw new CommandException(
          ExitStatus.CONFLICT,
          key + " has another function or other parameters. 'factd redefine' replaces them.");
    }
    boolean isCreated = response.getCreatedCount() > 0;
    printResult(
        (isCreated ? "defined " : "already defined ") + key,
        () -> ImmutableMap.of("key", key, "is_created", isCreated));
    return ExitStatus.OK;
  }
}
