package dev.factd.cli.facts;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.Definitions;
import dev.factd.protocol.Definition;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of define and redefine. A picocli mixin. */
final class DefinitionArguments {
  @Parameters(index = "0", paramLabel = "KEY", description = "The key of the fact.")
  private String key = "";

  @Parameters(index = "1", paramLabel = "FUNCTION", description = "The function that computes it.")
  private String function = "";

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "PARAMETERS",
      description = "Text that the function receives.")
  private String parameters = "";

  @Option(
      names = "--evidence-hint",
      paramLabel = "KEY",
      description = "An evidence record that the first run will probably read.")
  private List<String> evidenceHints = new ArrayList<>();

  @Option(
      names = "--fact-hint",
      paramLabel = "KEY",
      description = "A fact that the first run will probably read.")
  private List<String> factHints = new ArrayList<>();

  Definition toDefinition() {
    return Definitions.createDefinition(
        key, function, ByteString.copyFromUtf8(parameters), evidenceHints, factHints);
  }
}
