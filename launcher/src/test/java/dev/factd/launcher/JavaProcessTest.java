package dev.factd.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaProcessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  /** Prints its pid and its arguments, then exits with the first byte of standard input. */
  static final class EchoMain {
    static void main(String[] arguments) throws IOException {
      System.out.println(ProcessHandle.current().pid() + " " + String.join("|", arguments));
      System.exit(System.in.read());
    }
  }

  static final class SleepMain {
    static void main(String[] arguments) throws IOException, InterruptedException {
      Files.writeString(Path.of(arguments[0]), Long.toString(ProcessHandle.current().pid()));
      Thread.sleep(Duration.ofMinutes(5));
    }
  }

  /** Grows and truncates a file in long system calls. */
  static final class WriteMain {
    static void main(String[] arguments) throws IOException {
      ByteBuffer buffer = ByteBuffer.allocateDirect(32 << 20);
      try (FileChannel file = FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE)) {
        while (true) {
          file.truncate(0).write(buffer.clear());
        }
      }
    }
  }

  static final class AllocateMain {
    static void main(String[] arguments) {
      System.out.println(new long[1 << 28].length);
    }
  }

  static final class ParentMain {
    static void main(String[] arguments) throws IOException, InterruptedException {
      JavaProcess.builder(SleepMain.class.getName(), Path.of(arguments[0] + ".log"))
          .addArguments(arguments)
          .start()
          .waitForExit(Duration.ofMinutes(5));
    }
  }

  @Test
  void passesArgumentsAndReportsUsage() throws Exception {
    try (JavaProcess process = startEcho()) {
      assertThat(process.readLogTail()).isEqualTo(process.getPid() + " a b|c\n");
      process.kill();
      assertThat(process.isAlive()).isFalse();
      assertThat(process.getCpuSeconds()).isPositive();
      assertThat(process.getPeakRssBytes()).isGreaterThan(1 << 20);
    }
  }

  @Test
  void exhaustedHeapEndsTheProcessLikeAKill() throws Exception {
    try (JavaProcess process =
        JavaProcess.builder(AllocateMain.class.getName(), directory.resolve("allocate.log"))
            .addJvmOptions(List.of("-Xmx512m"))
            .start()) {
      assertThat(process.waitForExit(TIMEOUT)).isTrue();
      assertThat(process.getExitCode()).isEqualTo(137);
      assertThat(process.readLogTail()).contains("OutOfMemoryError");
    }
  }

  @Test
  void pausedProcessRunsOnlyAfterResume() throws Exception {
    try (JavaProcess process = startEcho()) {
      process.pause();
      process.getStandardInput().write(7);
      process.getStandardInput().flush();
      assertThat(process.waitForExit(Duration.ofMillis(500))).isFalse();
      process.resume();
      assertThat(process.waitForExit(TIMEOUT)).isTrue();
      assertThat(process.getExitCode()).isEqualTo(7);
    }
  }

  @Test
  void processIsNotStoppedAfterAnotherSendersSigcont() throws Exception {
    try (JavaProcess process = startEcho()) {
      assertThat(process.isStopped()).isFalse();
      process.pause();
      await().atMost(TIMEOUT).until(process::isStopped);

      new ProcessBuilder("sh", "-c", "kill -CONT " + process.getPid()).start().waitFor();

      assertThat(process.isStopped()).isFalse();
    }
  }

  @Test
  void pauseReturnsAfterTheLastWrite() throws Exception {
    Path file = Files.createFile(directory.resolve("data"));
    try (JavaProcess process =
        JavaProcess.builder(WriteMain.class.getName(), directory.resolve("write.log"))
            .addArguments(file.toString())
            .start()) {
      await().atMost(TIMEOUT).until(() -> Files.size(file) > 0);
      for (int attempt = 0; attempt < 10; attempt++) {
        process.pause();
        long byteCount = Files.size(file);
        Thread.sleep(50);
        assertThat(Files.size(file)).isEqualTo(byteCount);
        process.resume();
      }
    }
  }

  @Test
  void childExitsWhenParentIsKilled() throws Exception {
    Path pidFile = Files.createFile(directory.resolve("child.pid"));
    try (JavaProcess parent =
        JavaProcess.builder(ParentMain.class.getName(), directory.resolve("parent.log"))
            .addArguments(pidFile.toString())
            .start()) {
      await().atMost(TIMEOUT).until(() -> Files.size(pidFile) > 0);
      ProcessHandle child =
          ProcessHandle.of(Long.parseLong(Files.readString(pidFile))).orElseThrow();
      assertThat(child.info().command()).isPresent();
      parent.kill();
      // A zombie counts as alive, but has no command.
      await().atMost(TIMEOUT).until(() -> child.info().command().isEmpty());
    }
  }

  private JavaProcess startEcho() throws IOException {
    JavaProcess process =
        JavaProcess.builder(EchoMain.class.getName(), directory.resolve("echo.log"))
            .setProfile(JvmProfile.NODE)
            .addArguments("a b", "c")
            .start();
    await().atMost(TIMEOUT).until(() -> process.readLogTail().endsWith("|c\n"));
    return process;
  }
}
