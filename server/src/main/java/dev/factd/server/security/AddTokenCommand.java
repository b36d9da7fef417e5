package dev.factd.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code factd credentials add-token}. */
@Command(
    name = "add-token",
    description =
        "Creates a token, which may be limited to key prefixes, functions and subscriptions.")
@SuppressWarnings({"NullAway.Init", "FieldCanBeFinal"}) // picocli sets the fields.
public final class AddTokenCommand implements Callable<Integer> {
  /** A token travels in a header, and gRPC accepts 8 KiB of those. */
  private static final int MAX_SUFFIX_LENGTH = 4000;

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "ROLE-LABEL", description = "The token's name, such as writer-rates.")
  private String name;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "The directory of 'credentials generate'.")
  private Path path;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Only keys with one of these prefixes.")
  private List<String> prefixes = new ArrayList<>();

  @Option(names = "--function", paramLabel = "NAME", description = "Only these functions.")
  private List<String> functions = new ArrayList<>();

  @Option(names = "--subscription", paramLabel = "NAME", description = "Only these subscriptions.")
  private List<String> subscriptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Scope scope = new Scope(prefixes, functions, subscriptions);
    checkScope(scope);
    CredentialsDirectory directory = new CredentialsDirectory(path, spec.commandLine().getOut());
    checkArgument(
        Files.exists(directory.resolve(NodeCredentials.CA_FILE)),
        "%s has no credentials; run 'factd credentials generate' first",
        path);
    TokenFiles tokens = new TokenFiles(directory);
    checkArgument(
        !Files.exists(tokens.getFile(name)),
        "%s exists; to rotate it, rename that file first",
        tokens.getFile(name));
    // The first pass refuses a directory that has an invalid token.
    tokens.publishTokens();
    tokens.createToken(name, scope);
    tokens.publishTokens();
    return 0;
  }

  /** Refuses a limit that would promise more than it does. */
  private void checkScope(Scope scope) {
    Role role =
        name.matches("[a-z]+-[A-Za-z0-9_-]{1,100}") ? TokenFiles.findRole(name).orElse(null) : null;
    checkArgument(
        role != null,
        "the name must be ROLE-LABEL, with one of the roles %s and a label of letters, digits, '_' or '-', got '%s'",
        Stream.of(Role.values()).map(Role::getName).toList(),
        name);
    checkArgument(
        Stream.of(prefixes, functions, subscriptions)
            .flatMap(List::stream)
            .noneMatch(String::isEmpty),
        "--prefix, --function and --subscription must not be empty");
    checkArgument(
        role != Role.ADMIN || scope.equals(Scope.UNLIMITED), "an admin token cannot have limits");
    checkArgument(
        role != Role.WORKER || prefixes.isEmpty(),
        "a worker reads whatever its functions ask for, so limit it with --function, not --prefix");
    checkArgument(
        role != Role.DEPLOYER || prefixes.isEmpty() || !functions.isEmpty(),
        "--prefix limits only what a deployer reads, so give --function too");
    checkArgument(
        role != Role.SUBSCRIBER || prefixes.isEmpty() || !subscriptions.isEmpty(),
        "a subscriber with --prefix needs --subscription too, or it could consume any other");
    checkArgument(
        scope.formatSuffix().length() <= MAX_SUFFIX_LENGTH,
        "the limits of a token may have %s characters together",
        MAX_SUFFIX_LENGTH);
  }
}
