package dev.factd.bench.sample;

/** One key of a lookup. {@code version} holds the low 32 bits of the fact's version. */
public record LookupSample(
    int fact,
    short process,
    boolean isRefused,
    boolean isValid,
    int waitMillis,
    int version,
    long scheduledNanos,
    long endNanos) {

  public static final SampleFormat<LookupSample> FORMAT =
      new SampleFormat<>(
          ".lookups",
          32,
          (sample, buffer) ->
              buffer
                  .putInt(sample.fact)
                  .putShort(sample.process)
                  .put((byte) (sample.isRefused ? 1 : 0))
                  .put((byte) (sample.isValid ? 1 : 0))
                  .putInt(sample.waitMillis)
                  .putInt(sample.version)
                  .putLong(sample.scheduledNanos)
                  .putLong(sample.endNanos),
          buffer ->
              new LookupSample(
                  buffer.getInt(),
                  buffer.getShort(),
                  buffer.get() != 0,
                  buffer.get() != 0,
                  buffer.getInt(),
                  buffer.getInt(),
                  buffer.getLong(),
                  buffer.getLong()));

  public boolean isWaiting() {
    return waitMillis > 0;
  }
}
