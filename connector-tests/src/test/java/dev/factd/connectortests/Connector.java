package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** A {@code factd} command on a thread of this JVM, which starts faster than a process. */
final class Connector implements AutoCloseable {
  private final StringWriter output = new StringWriter();
  private final Thread thread;
  private volatile int exitStatus = -1;

  Connector(List<String> arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    thread =
        Thread.ofPlatform()
            .start(
                () ->
                    exitStatus = Main.runCommand(writer, writer, arguments.toArray(String[]::new)));
  }

  /** Waits for the command to end with {@code expectedStatus}, and returns its output. */
  String waitForExit(int expectedStatus) throws InterruptedException {
    assertThat(thread.join(TIMEOUT)).as("the command has ended").isTrue();
    assertThat(exitStatus).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }

  /** Stops the command as a signal does. It must not have failed. */
  @Override
  public void close() throws InterruptedException {
    thread.interrupt();
    waitForExit(0);
  }
}
