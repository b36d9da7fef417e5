package dev.factd.bench.run;

import java.time.Duration;

/** Determines when a fault ends. */
public interface FaultDuration {
  /** Called once the fault is in effect. */
  void waitUntilEnd() throws InterruptedException;

  static FaultDuration of(Duration duration) {
    return new FaultDuration() {
      @Override
      public void waitUntilEnd() throws InterruptedException {
        Thread.sleep(duration);
      }

      @Override
      public String toString() {
        return "for " + duration.toMillis() / 1e3 + " s";
      }
    };
  }
}
