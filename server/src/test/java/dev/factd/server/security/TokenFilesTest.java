package dev.factd.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.Change;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.WriteRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class TokenFilesTest {
  private static final String OLD_TOKEN = "x".repeat(40);

  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void writerOfAnOldDirectoryDoesNotDeploy() throws Exception {
    Files.writeString(directory.resolve("writer.token"), OLD_TOKEN);
    Files.writeString(directory.resolve("writer-policy"), "write-and-deploy");
    generateCredentials();

    assertThat(canDeploy("writer")).isFalse();
    assertThat(canDeploy("deployer")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"writer %s", "writer,deployer %s writer"})
  void writerInAnOldHashFileIsAcceptedAndDoesNotDeploy(String lineFormat) throws Exception {
    Files.writeString(directory.resolve("writer.token"), OLD_TOKEN);
    Files.writeString(
        Files.createDirectory(directory.resolve("node-0")).resolve("token-hashes"),
        lineFormat.formatted(Hashing.sha256().hashString(OLD_TOKEN, UTF_8)));

    assertThat(canDeploy("writer")).isFalse();
  }

  @Test
  void renamedTokenKeepsItsLimits() throws Exception {
    generateCredentials();
    assertThat(runCommand(new AddTokenCommand(), "writer-rates --prefix=r~ü/ --prefix=b="))
        .isZero();
    Files.move(directory.resolve("writer-rates.token"), directory.resolve("writer-old.token"));
    generateCredentials();

    assertThat(authorize("writer-old").scope.prefixes()).containsExactly("r~ü/", "b=");
  }

  @ParameterizedTest
  @CsvSource({
    "feed-rates, must be ROLE-LABEL",
    "writer-../a, must be ROLE-LABEL",
    "writer-a --prefix=, must not be empty",
    "admin-a --prefix=a, cannot have limits",
    "worker-a --prefix=a, limit it with --function",
    "deployer-a --prefix=a, give --function too",
    "subscriber-a --prefix=a, needs --subscription"
  })
  void misleadingLimitIsRefused(String arguments, String expectedMessage) {
    generateCredentials();

    assertThat(runCommand(new AddTokenCommand(), arguments)).isNotZero();
    assertThat(output.toString()).contains(expectedMessage);
  }

  private boolean canDeploy(String name) throws IOException, AccessDeniedException {
    Change.Builder change =
        Change.newBuilder()
            .setSetFunctionVersion(FunctionVersion.newBuilder().setFunction("quote"));
    try {
      return authorize(name)
              .restrictWrite(WriteRequest.newBuilder().addChanges(change).build())
              .getChangesCount()
          == 1;
    } catch (RequestException _) {
      return false;
    }
  }

  private Caller authorize(String name) throws IOException, AccessDeniedException {
    TokenTable table = new TokenTable();
    table.loadHashes(Files.readString(directory.resolve("node-0/token-hashes")));
    return table
        .authorize("Bearer " + Files.readString(directory.resolve(name + ".token")), Role.WRITER)
        .getCaller();
  }

  private void generateCredentials() {
    assertThat(runCommand(new GenerateCredentialsCommand(), "--nodes=0=localhost:1:2")).isZero();
  }

  private int runCommand(Object command, String arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return new CommandLine(command)
        .setOut(writer)
        .setErr(writer)
        .execute((arguments + " --directory=" + directory).split(" "));
  }
}
