package dev.factd.cli.cluster;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Start or stop a cluster on this machine.",
    subcommands = {StartCommand.class, StopCommand.class})
public final class ClusterCommand {}
