package dev.factd.bench.sample;

/** One delivered notice. {@code version} holds the low 32 bits of the fact's version. */
public record NoticeSample(
    int fact, int subscriber, int version, long revision, long receiveNanos) {

  public static final SampleFormat<NoticeSample> FORMAT =
      new SampleFormat<>(
          ".notices",
          28,
          (sample, buffer) ->
              buffer
                  .putInt(sample.fact)
                  .putInt(sample.subscriber)
                  .putInt(sample.version)
                  .putLong(sample.revision)
                  .putLong(sample.receiveNanos),
          buffer ->
              new NoticeSample(
                  buffer.getInt(),
                  buffer.getInt(),
                  buffer.getInt(),
                  buffer.getLong(),
                  buffer.getLong()));
}
