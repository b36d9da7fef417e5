package dev.factd.systemtests.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the {@code sh} blocks of docs/tutorial.md in one shell, in an unbuilt copy of the checkout.
 * Each line of a {@code text} block must occur in the output of the {@code sh} block before it.
 */
class TutorialTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```(sh|text)\n(.*?)^```$");
  private static final String BLOCK_SEPARATOR = "--- next block ---";

  /** Versions, revisions and "..." in expected output stand for anything. */
  private static final Pattern WILDCARD =
      Pattern.compile("\\.\\.\\.|(?<=version |revision |version\":|revision\":|-> )\\d+");

  @Test
  void commandsPrintWhatTheTutorialShows(@TempDir Path directory) throws Exception {
    List<MatchResult> blocks =
        CODE_BLOCK
            .matcher(Files.readString(Shell.CHECKOUT.resolve("docs/tutorial.md")))
            .results()
            .toList();
    String script =
        blocks.stream()
            .filter(block -> block.group(1).equals("sh"))
            .map(block -> "echo '" + BLOCK_SEPARATOR + "'\n" + block.group(2))
            .collect(joining());
    String[] outputs;
    try (Shell shell = new Shell(directory)) {
      Path clone = copySources(directory.resolve("clone"));
      outputs = shell.runScript(clone, script).assertStatus(0).output().split(BLOCK_SEPARATOR, -1);
    }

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

  private static Path copySources(Path target) throws IOException {
    Set<String> excludedNames = Set.of("target", "node_modules", ".git");
    FileUtils.copyDirectory(
        Shell.CHECKOUT.toFile(),
        target.toFile(),
        file -> !excludedNames.contains(file.getName()) && !file.getName().startsWith(".factd"),
        true,
        StandardCopyOption.COPY_ATTRIBUTES);
    return target;
  }
}
