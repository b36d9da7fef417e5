package dev.factd.cli.cluster;

import dev.factd.server.security.AddTokenCommand;
import dev.factd.server.security.GenerateCredentialsCommand;
import picocli.CommandLine.Command;

@Command(
    name = "credentials",
    description = "Manage the certificates and tokens of a cluster.",
    subcommands = {GenerateCredentialsCommand.class, AddTokenCommand.class})
public final class CredentialsCommand {}
