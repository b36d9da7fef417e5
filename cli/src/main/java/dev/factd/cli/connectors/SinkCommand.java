package dev.factd.cli.connectors;

import picocli.CommandLine.Command;

@Command(
    name = "sink",
    description = "Publish facts to another system.",
    subcommands = KafkaSinkCommand.class)
public final class SinkCommand {}
