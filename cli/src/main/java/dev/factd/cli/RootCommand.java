package dev.factd.cli;

import dev.factd.protocol.Release;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code factd} command without its subcommands, which inherit these settings. */
@Command(
    name = "factd",
    description = "Stores derived facts, and repairs them when they go stale.",
    mixinStandardHelpOptions = true,
    versionProvider = RootCommand.VersionProvider.class,
    usageHelpWidth = 100,
    abbreviateSynopsis = true,
    scope = ScopeType.INHERIT)
class RootCommand {
  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"factd " + Release.VERSION};
    }
  }
}
