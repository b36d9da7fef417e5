package dev.factd.systemtests.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code sh} blocks of docs/operations.md in one shell, on free ports. */
class OperationsTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```sh\n(.*?)^```$");

  @Test
  void commandsTakeAClusterThroughEveryProcedure(@TempDir Path directory) throws Exception {
    String script =
        CODE_BLOCK
            .matcher(Files.readString(Shell.CHECKOUT.resolve("docs/operations.md")))
            .results()
            .map(block -> block.group(1))
            .collect(joining());
    Path command =
        Files.writeString(
            directory.resolve("factd"),
            "#!/bin/sh\nexec \"$JAVA_HOME/bin/java\" -Xmx1g @'%s' -cp '%s' %s \"$@\"\n"
                .formatted(
                    Shell.CHECKOUT.resolve(
                        "launcher/src/main/resources/dev/factd/launcher/common.options"),
                    System.getProperty("java.class.path"),
                    Main.class.getName()));
    Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"));

    String output;
    try (Shell shell = new Shell(directory)) {
      int portPrefix = shell.getBasePort() / 10;
      script = script.replace(":740", ":" + portPrefix).replace(":750", ":" + (portPrefix + 10));
      output = shell.runScript(directory, "PATH=$PWD:$PATH\n" + script).assertStatus(0).output();
    }

    assertThat(output).containsPattern("(?m)^3 +\\S+ +a +rack7 +learner +2 ");
    assertThat(output.substring(output.lastIndexOf("NODE ")))
        .containsPattern("(?m)\\A.*\n0 .* voter +4 .*\n5 .* voter +4 .*\n6 .* voter +4 .*\n")
        .contains("1.30");
    assertThat(directory.resolve("data/3/groups")).isEmptyDirectory();
  }
}
