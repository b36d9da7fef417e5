package dev.factd.cli.demo;

import com.google.protobuf.ByteString;
import dev.factd.server.http.ProtoJson;
import dev.factd.worker.Attempt;
import dev.factd.worker.Worker;
import java.time.Duration;

/**
 * A worker process that the demo pauses. Its function returns when a byte arrives on standard
 * input, and it prints what happens.
 */
final class ZombieWorker {
  static final String FUNCTION = "audit";
  static final String COMPUTING_PREFIX = "computing ";
  static final String OUTCOME_PREFIX = "outcome ";
  static final Duration LEASE_DURATION = Duration.ofSeconds(2);

  private ZombieWorker() {}

  /** The argument is the list of endpoints. */
  static void main(String[] arguments) {
    Worker worker =
        Worker.builder(arguments[0])
            .name("zombie")
            .slots(1)
            .leaseDuration(LEASE_DURATION)
            .register(
                FUNCTION,
                context -> {
                  System.out.println(COMPUTING_PREFIX + context.getKey());
                  System.in.read();
                  return ByteString.copyFromUtf8("from the zombie");
                })
            .listener(ZombieWorker::printOutcome)
            .start();
    worker.getTermination().join();
  }

  private static void printOutcome(Attempt attempt) {
    // The worker also reports a queued lease that it has released.
    if (attempt.kind() == Attempt.Kind.COMMIT) {
      System.out.println(
          OUTCOME_PREFIX + ProtoJson.formatEnum(attempt.outcome().getValueDescriptor()));
    }
  }
}
