package dev.factd.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class ThreadPriorityTest {
  private final ThreadFactory factory = ThreadPriority.wrapFactory(Thread::new);

  @Test
  void threadGetsThePriorityThatTheProcessMayHave() throws Exception {
    Process command =
        new ProcessBuilder("nice", "-n", Integer.toString(ThreadPriority.NICE_INCREMENT), "nice")
            .start();
    int expected =
        Integer.parseInt(new String(command.getInputStream().readAllBytes(), UTF_8).strip());

    assertThat(callOnThread(factory, ThreadPriorityTest::readNiceValue)).isEqualTo(expected);
  }

  @Test
  void laterThreadInheritsNoNegativeNiceValue() throws Exception {
    int niceValue =
        callOnThread(factory, () -> callOnThread(Thread::new, ThreadPriorityTest::readNiceValue));

    assertThat(niceValue).isNotNegative();
  }

  private static int callOnThread(ThreadFactory threads, Callable<Integer> call) throws Exception {
    FutureTask<Integer> task = new FutureTask<>(call);
    threads.newThread(task).start();
    return task.get();
  }

  private static int readNiceValue() throws IOException {
    String fields = Files.readString(Path.of("/proc/thread-self/stat"));
    // The nice value is field 19, and the thread's name, in parentheses, is field 2.
    return Integer.parseInt(fields.substring(fields.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
