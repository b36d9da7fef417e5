package dev.factd.cli.connectors;

import picocli.CommandLine.Command;

@Command(
    name = "source",
    description = "Mirror another system's data as evidence.",
    subcommands = {PostgresSourceCommand.class, SourceWaitCommand.class, SourceRemoveCommand.class})
public final class SourceCommand {}
