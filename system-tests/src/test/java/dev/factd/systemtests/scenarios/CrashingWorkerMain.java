package dev.factd.systemtests.scenarios;

import dev.factd.worker.Worker;

/** A worker process that halts, with no report, when a fact's own evidence record exists. */
final class CrashingWorkerMain {
  static final String FUNCTION = "crash";
  static final String RATE_KEY = "crash/rate";
  static final int EXIT_CODE = 42;

  private CrashingWorkerMain() {}

  /** The argument is the endpoints. */
  static void main(String[] arguments) {
    Worker.builder(arguments[0])
        .slots(16)
        .register(
            FUNCTION,
            context -> {
              if (context.readEvidence(context.getKey()).isPresent()) {
                Runtime.getRuntime().halt(EXIT_CODE);
              }
              return context.readEvidence(RATE_KEY).orElseThrow();
            })
        .start()
        .getTermination()
        .join();
  }
}
