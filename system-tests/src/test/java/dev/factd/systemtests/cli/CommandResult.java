package dev.factd.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.factd.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** The exit status, standard output and standard error of a command. */
public record CommandResult(int exitStatus, String output, String error) {
  /** Runs a factd command in this JVM. */
  public static CommandResult runFactd(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitStatus = Main.runCommand(new PrintWriter(output), new PrintWriter(error), arguments);
    return new CommandResult(exitStatus, output.toString(), error.toString());
  }

  public CommandResult assertStatus(int expectedStatus) {
    assertThat(exitStatus).as("output:%n%s%nerror:%n%s", output, error).isEqualTo(expectedStatus);
    return this;
  }

  /** Parses the first line of the output. */
  public JsonNode parseJson() throws IOException {
    return new JsonMapper().readTree(output);
  }
}
