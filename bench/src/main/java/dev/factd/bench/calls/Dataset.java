package dev.factd.bench.calls;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupResult;
import dev.factd.worker.Worker;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The evidence and facts that the timed calls read. Each fact copies the record of its own key. */
final class Dataset {
  static final int KEY_COUNT = 100_000;
  static final int BATCH_KEY_COUNT = 10_000;

  /** About the size of a key with its small value. */
  static final int RECORD_BYTES = 32;

  static final ByteString SMALL_VALUE = ByteString.copyFromUtf8("v".repeat(16));
  static final ByteString LARGE_VALUE = ByteString.copyFromUtf8("v".repeat(Limits.MAX_VALUE_BYTES));
  static final LookupOptions WAIT = LookupOptions.waitFor(Duration.ofMinutes(1));

  static final String PREFIX = "item/";
  static final List<String> KEYS = listKeys(PREFIX, KEY_COUNT);
  static final List<String> BATCH_KEYS = KEYS.subList(0, BATCH_KEY_COUNT);

  /** A prefix of one key. */
  static final String SMALL_KEY = "small";

  static final String LARGE_KEY = "large";

  /** The fact that reads {@link #BATCH_KEYS}. */
  static final String WIDE_KEY = "wide";

  static final String COPY_FUNCTION = "copy";
  private static final String WIDE_FUNCTION = "wide";
  private static final int SLOT_COUNT = 64;

  private Dataset() {}

  static Worker startWorker(ClientOptions options) {
    return Worker.builder(options)
        .slots(SLOT_COUNT)
        .register(
            COPY_FUNCTION, 1, fact -> fact.readEvidence(fact.getKey()).orElse(ByteString.EMPTY))
        .register(WIDE_FUNCTION, 1, fact -> fact.readEvidence(BATCH_KEYS).getFirst().orElseThrow())
        .start();
  }

  /** Returns when every fact is VALID. */
  static void load(FactdClient client) {
    for (List<String> keys : Lists.partition(KEYS, BATCH_KEY_COUNT)) {
      client.putAll(Maps.toMap(keys, _ -> SMALL_VALUE));
    }
    client.put(SMALL_KEY, SMALL_VALUE);
    client.put(LARGE_KEY, LARGE_VALUE);
    client.defineAll(createDefinitions(KEYS));
    client.defineAll(createDefinitions(List.of(SMALL_KEY, LARGE_KEY)));
    client.define(Definition.newBuilder().setKey(WIDE_KEY).setFunction(WIDE_FUNCTION).build());
    for (List<String> keys : Lists.partition(KEYS, BATCH_KEY_COUNT)) {
      client.lookupAll(keys, WAIT).forEach(Dataset::requireValid);
    }
    client.lookupAll(List.of(SMALL_KEY, LARGE_KEY, WIDE_KEY), WAIT).forEach(Dataset::requireValid);
  }

  static List<String> listKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  static List<Definition> createDefinitions(List<String> keys) {
    return keys.stream()
        .map(key -> Definition.newBuilder().setKey(key).setFunction(COPY_FUNCTION).build())
        .toList();
  }

  static void requireValid(LookupResult result) {
    if (result.getStatus() != FactStatus.FACT_STATUS_VALID) {
      throw new IllegalStateException("Expected a VALID fact, got " + result);
    }
  }
}
