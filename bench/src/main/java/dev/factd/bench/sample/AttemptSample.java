package dev.factd.bench.sample;

import dev.factd.checker.history.Event.AttemptOutcome;

/**
 * One run of a function. {@code version} holds the low 32 bits of the committed version. The
 * function returned at {@code returnNanos}, and its outcome was known at {@code endNanos}.
 */
public record AttemptSample(
    int fact,
    short process,
    AttemptOutcome outcome,
    int version,
    long sleepNanos,
    long returnNanos,
    long endNanos) {

  private static final AttemptOutcome[] OUTCOMES = AttemptOutcome.values();

  @SuppressWarnings("EnumOrdinal") // Samples are read by the build that wrote them.
  public static final SampleFormat<AttemptSample> FORMAT =
      new SampleFormat<>(
          ".attempts",
          36,
          (sample, buffer) ->
              buffer
                  .putInt(sample.fact)
                  .putShort(sample.process)
                  .putShort((short) sample.outcome.ordinal())
                  .putInt(sample.version)
                  .putLong(sample.sleepNanos)
                  .putLong(sample.returnNanos)
                  .putLong(sample.endNanos),
          buffer ->
              new AttemptSample(
                  buffer.getInt(),
                  buffer.getShort(),
                  OUTCOMES[buffer.getShort()],
                  buffer.getInt(),
                  buffer.getLong(),
                  buffer.getLong(),
                  buffer.getLong()));

  public boolean isAccepted() {
    return outcome == AttemptOutcome.ACCEPTED;
  }
}
