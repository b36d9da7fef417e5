package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the first example of docs/java-sdk.md on the oldest Java that the SDKs support. It is
 * skipped unless a Java 17 is installed in the same parent directory as the JDK of the build.
 */
class Java17Test {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```java\n(.*?)^```$");

  @Test
  void documentedExampleRepairsAFactAndExits(@TempDir Path directory) throws Exception {
    Path java = findJava17Home().resolve("bin/java");
    String classPath = directory + File.pathSeparator + System.getProperty("java.class.path");
    Path outputFile = directory.resolve("output.txt");
    try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 1)) {
      String endpoint = cluster.getProcesses().getEndpoints().getFirst();
      compileExample(directory.resolve("Example.java"), classPath, endpoint);
      Process process =
          new ProcessBuilder(java.toString(), "-cp", classPath, "Example")
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile())
              .start();
      try {
        boolean hasExited = process.waitFor(TIMEOUT);
        assertThat(outputFile).content().contains("FACT_STATUS_VALID 10.0");
        assertThat(hasExited).as("the example has exited").isTrue();
        assertThat(process.exitValue()).isZero();
      } finally {
        process.destroyForcibly();
      }
    }
  }

  private static void compileExample(Path sourceFile, String classPath, String endpoint)
      throws IOException {
    String page = Files.readString(Path.of("../docs/java-sdk.md"));
    String example = CODE_BLOCK.matcher(page).results().findFirst().orElseThrow().group(1);
    assertThat(example).contains("127.0.0.1:7400");
    String source =
        """
        import com.google.protobuf.ByteString;
        import dev.factd.client.*;
        import dev.factd.protocol.*;
        import dev.factd.worker.*;
        import java.time.Duration;

        public class Example {
          public static void main(String[] arguments) {
            %s
          }
        }
        """
            .formatted(example.replace("127.0.0.1:7400", endpoint));
    Files.writeString(sourceFile, source);
    String[] arguments = {"--release", "17", "-cp", classPath, sourceFile.toString()};
    ToolProvider compiler = ToolProvider.findFirst("javac").orElseThrow();
    assertThat(compiler.run(System.out, System.err, arguments)).as("javac exit status").isZero();
  }

  private static Path findJava17Home() throws IOException {
    Path parent = Path.of(System.getProperty("java.home")).getParent();
    try (Stream<Path> homes = Files.list(parent)) {
      for (Path home : homes.toList()) {
        Path release = home.resolve("release");
        if (Files.isRegularFile(release)
            && Files.readString(release).contains("JAVA_VERSION=\"17")) {
          return home;
        }
      }
    }
    return abort("No Java 17 is installed in " + parent);
  }
}
