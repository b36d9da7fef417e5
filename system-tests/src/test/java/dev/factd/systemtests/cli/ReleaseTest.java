package dev.factd.systemtests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseTest {
  private static final Pattern RELATIVE_LINK = Pattern.compile("\\]\\(([^:)#]+)[)#]");

  @TempDir private static Path directory;
  private static Path release;

  @BeforeAll
  static void unpackArchive() throws Exception {
    release = Files.createDirectory(directory.resolve("with space"));
    try (Shell shell = new Shell(directory)) {
      String script =
          """
          archive=$('%s/packaging/build-release' "$PWD")
          tar -xzf "$archive" -C 'with space' --strip-components 1
          """
              .formatted(Shell.CHECKOUT);
      shell.runScript(directory, script).assertStatus(0);
    }
  }

  @Test
  void tutorialWorksAndInstallsSourcesAndJavadoc() throws Exception {
    try (Shell shell = new Shell(directory)) {
      Tutorial.assertOutputs(shell, release);

      Path artifacts = shell.getMavenRepository().resolve("dev/factd/factd-worker");
      assertJarHasEntry(artifacts, "-sources.jar", "dev/factd/worker/Worker.java");
      assertJarHasEntry(artifacts, "-javadoc.jar", "dev/factd/worker/Worker.html");
    }
  }

  @Test
  void everyLinkLeadsToAFileInTheArchive() throws Exception {
    List<Path> targets = new ArrayList<>();
    for (Path page : findFiles(release, ".md")) {
      RELATIVE_LINK
          .matcher(Files.readString(page))
          .results()
          .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
    }
    assertThat(targets).hasSizeGreaterThan(100).filteredOn(Files::notExists).isEmpty();
    assertThat(release.resolve("examples/typescript/package.json"))
        .content()
        .contains("=../../proto ");
  }

  @Test
  void commandWorksThroughASymbolicLinkAndInTheCLocale(@TempDir Path workDirectory)
      throws Exception {
    try (Shell shell = new Shell(workDirectory)) {
      String script =
          """
          ln -s '%s/bin/factd' factd
          ./factd cluster start --nodes 1
          source .factd/env
          LC_ALL=C ./factd put price/caf\u00e9 2.00
          LC_ALL=C ./factd export evidence --prefix price/

          head -c 1048576 /dev/urandom > value
          ./factd put blob --value-file - < value
          ./factd get blob --raw | cmp - value
          ./factd export evidence --prefix blob | sed s/blob/copy/ | ./factd import - --format jsonl
          ./factd get copy --raw | cmp - value
          """
              .formatted(release);
      assertThat(shell.runScript(workDirectory, script).assertStatus(0).output())
          .contains("price/caf\u00e9");
    }
  }

  private static void assertJarHasEntry(Path root, String suffix, String entry) throws Exception {
    try (JarFile jar = new JarFile(findFiles(root, suffix).getFirst().toFile())) {
      assertThat(jar.getEntry(entry)).as(entry).isNotNull();
    }
  }

  private static List<Path> findFiles(Path root, String suffix) throws Exception {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }
}
