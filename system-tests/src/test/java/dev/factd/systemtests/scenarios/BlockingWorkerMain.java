package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.readEvidenceNumber;

import dev.factd.worker.Worker;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A worker process whose first run reads the rate, prints "computing", waits for a byte on standard
 * input, and returns -1. Later runs return the rate. It prints how the first run's lease ended.
 */
final class BlockingWorkerMain {
  private BlockingWorkerMain() {}

  /** The arguments are the endpoints, the function name and the key of the rate. */
  static void main(String[] arguments) {
    AtomicBoolean hasRun = new AtomicBoolean();
    Worker.builder(arguments[0])
        .slots(1)
        .leaseDuration(Duration.ofSeconds(10))
        .register(
            arguments[1],
            context -> {
              long rate = readEvidenceNumber(context, arguments[2]);
              if (hasRun.getAndSet(true)) {
                return encodeNumber(rate);
              }
              context.setAttachment("first run");
              System.out.println("computing");
              var _ = System.in.read();
              return encodeNumber(-1);
            })
        .listener(
            attempt -> {
              if (attempt.attachment() != null) {
                System.out.println("first run: " + attempt.kind() + " " + attempt.outcome());
              }
            })
        .start()
        .getTermination()
        .join();
  }
}
