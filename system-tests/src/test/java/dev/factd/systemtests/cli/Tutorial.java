package dev.factd.systemtests.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;

/**
 * Runs the {@code sh} blocks of docs/tutorial.md in one shell. Each line of a {@code text} block
 * must occur in the output of the {@code sh} block before it.
 */
final class Tutorial {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```(sh|text)\n(.*?)^```$");
  private static final String BLOCK_SEPARATOR = "--- next block ---";

  /** Versions, revisions and "..." in expected output stand for anything. */
  private static final Pattern WILDCARD =
      Pattern.compile("\\.\\.\\.|(?<=version |revision |version\":|revision\":|-> )\\d+");

  private Tutorial() {}

  /** {@code root} is a checkout or an unpacked release archive. */
  static void assertOutputs(Shell shell, Path root) throws Exception {
    List<MatchResult> blocks =
        CODE_BLOCK.matcher(Files.readString(root.resolve("docs/tutorial.md"))).results().toList();
    String script =
        blocks.stream()
            .filter(block -> block.group(1).equals("sh"))
            .map(block -> "echo '" + BLOCK_SEPARATOR + "'\n" + block.group(2))
            .collect(joining());
    String[] outputs =
        shell.runScript(root, script).assertStatus(0).output().split(BLOCK_SEPARATOR, -1);

    assertThat(outputs).hasSizeGreaterThan(10);
    SoftAssertions softly = new SoftAssertions();
    int outputIndex = 0;
    for (MatchResult block : blocks) {
      if (block.group(1).equals("sh")) {
        outputIndex++;
        continue;
      }
      for (String expectedLine : block.group(2).lines().toList()) {
        softly.assertThat(outputs[outputIndex]).containsPattern(toPattern(expectedLine));
      }
    }
    softly.assertAll();
  }

  private static String toPattern(String expectedLine) {
    return Arrays.stream(WILDCARD.split(expectedLine, -1))
        .map(Pattern::quote)
        .collect(joining(".*", "(?m)^", "$"));
  }
}
