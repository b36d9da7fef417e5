package dev.factd.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.factd.cli.common.ExitStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter error = new StringWriter();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lokup a                                 | Did you mean: factd lookup
          cluster                                 | Missing required subcommand
          lookup a --wait 5                       | not a duration with a unit
          verify --duration 2days                 | not a duration with a unit
          verify --duration 120s --seed x         | --seed
          server --sweep-interval-ms 1m --shards x | --shards
          get a --endpoints 127.0.0.1             | must be host:port
          get a --token-file absent.token         | absent.token: no such file
          get a --timeout 0                       | --timeout must be from 1ms to 24h
          get a --token-file .                    | FACTD_TOKEN_FILE must name a file
          get \uFFFD                              | not valid text
          cluster start --nodes 100 --base-port 0 | must be from 1 to 99
          import --dry-run absent.csv             | absent.csv: no such file
          import --dry-run prices.xlsx            | --format csv
          """)
  void invalidInputNamesItsCause(String command, String expectedMessage) {
    assertThat(runCommand(command)).isEqualTo(ExitStatus.INVALID_INPUT);
    assertThat(error.toString()).contains(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lookup --json --wait 5 a", "put --json a -5%", "get --json \uFFFD"})
  void invalidArgumentGivesAJsonError(String command) throws IOException {
    assertThat(runCommand(command)).isEqualTo(ExitStatus.INVALID_INPUT);
    assertThat(error.toString()).hasLineCount(1);
    assertThat(new JsonMapper().readTree(error.toString()).get("exit_status").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --json"})
  void errorHasNoControlCharacter(String option) {
    runCommand("lookup a --wait \u009B\033[2J" + option);
    assertThat(error.toString()).contains("[2J").doesNotContain("\u009B", "\033");
  }

  @Test
  void nestedCommandHasHelp() {
    assertThat(runCommand("subscription create --help")).isEqualTo(ExitStatus.OK);
    assertThat(output.toString()).contains("--prefix", "--json", "--endpoints");
  }

  @Test
  void unreachableClusterGivesAJsonError() throws IOException {
    // A bound socket that does not listen refuses connections, and keeps the port from others.
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      String endpoint = "127.0.0.1:" + socket.getLocalPort();
      assertThat(runCommand("put a 1 --json --timeout 300ms --endpoints " + endpoint))
          .isEqualTo(ExitStatus.UNAVAILABLE);
    }
    assertThat(error.toString()).startsWith("{\"error\":").contains("\"exit_status\":3");
  }

  private int runCommand(String command) {
    return Main.runCommand(new PrintWriter(output), new PrintWriter(error), command.split(" "));
  }
}
