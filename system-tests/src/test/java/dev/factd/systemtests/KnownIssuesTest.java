package dev.factd.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
  private static final Path CHECKOUT = Path.of("..");
  private static final Pattern DOCUMENTED_TEST = Pattern.compile("`(\\w+Test\\.\\w+|test_\\w+)`");
  private static final Pattern EXPECTED_FAILURE =
      Pattern.compile("(?ms)^ *@ExpectedToFail\\b.*?^ *void (\\w+)\\(");
  private static final Pattern EXPECTED_PYTHON_FAILURE =
      Pattern.compile("(?ms)^@pytest\\.mark\\.xfail\\b.*?^def (\\w+)\\(");

  @Test
  void pageNamesExactlyTheTestsThatAreExpectedToFail() throws IOException {
    List<String> documentedTests =
        findMatches(DOCUMENTED_TEST, CHECKOUT.resolve("docs/known-issues.md"));

    assertThat(documentedTests).containsExactlyInAnyOrderElementsOf(findExpectedFailures());
  }

  /** Returns a Java test as {@code Class.method}, and a Python test as its function's name. */
  private static List<String> findExpectedFailures() throws IOException {
    List<String> testNames = new ArrayList<>();
    try (DirectoryStream<Path> modules =
        Files.newDirectoryStream(CHECKOUT, path -> Files.isDirectory(path.resolve("src/test")))) {
      for (Path module : modules) {
        for (Path file : findFiles(module.resolve("src/test"), ".java")) {
          String className = file.getFileName().toString().replace(".java", "");
          for (String method : findMatches(EXPECTED_FAILURE, file)) {
            testNames.add(className + "." + method);
          }
        }
      }
    }
    for (Path file : findFiles(CHECKOUT.resolve("conformance"), ".py")) {
      testNames.addAll(findMatches(EXPECTED_PYTHON_FAILURE, file));
    }
    return testNames;
  }

  private static List<Path> findFiles(Path directory, String extension) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(extension)).toList();
    }
  }

  private static List<String> findMatches(Pattern pattern, Path file) throws IOException {
    return pattern.matcher(Files.readString(file)).results().map(match -> match.group(1)).toList();
  }
}
