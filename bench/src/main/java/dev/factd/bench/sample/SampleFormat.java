package dev.factd.bench.sample;

import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The fixed-size encoding of one kind of timing sample. The report is computed from samples, whose
 * times are all on the coordinator's clock; the checker reads only the history.
 */
public record SampleFormat<T>(
    String fileSuffix,
    int byteCount,
    BiConsumer<T, ByteBuffer> encoder,
    Function<ByteBuffer, T> decoder) {}
