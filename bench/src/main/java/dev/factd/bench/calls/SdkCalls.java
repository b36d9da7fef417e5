package dev.factd.bench.calls;

import static com.google.common.base.Verify.verify;
import static dev.factd.bench.calls.Dataset.BATCH_KEYS;
import static dev.factd.bench.calls.Dataset.BATCH_KEY_COUNT;
import static dev.factd.bench.calls.Dataset.KEYS;
import static dev.factd.bench.calls.Dataset.KEY_COUNT;
import static dev.factd.bench.calls.Dataset.LARGE_KEY;
import static dev.factd.bench.calls.Dataset.LARGE_VALUE;
import static dev.factd.bench.calls.Dataset.PREFIX;
import static dev.factd.bench.calls.Dataset.RECORD_BYTES;
import static dev.factd.bench.calls.Dataset.SMALL_KEY;
import static dev.factd.bench.calls.Dataset.SMALL_VALUE;
import static dev.factd.bench.calls.Dataset.WIDE_KEY;
import static dev.factd.bench.calls.Dataset.requireValid;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.factd.bench.calls.Floors.Work;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.Publisher;
import dev.factd.protocol.Definition;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The timed calls of the client SDK. */
final class SdkCalls {
  private static final String ONE = "1 key";
  private static final String LARGE = "1 MiB";
  private static final String BATCH = "10,000 keys";
  private static final String ALL = "100,000 keys";
  private static final Work READ = Work.ofRead(1, RECORD_BYTES);
  private static final Work WRITE = Work.ofWrite(1, RECORD_BYTES);
  private static final Work BATCH_READ = Work.ofRead(BATCH_KEY_COUNT, RECORD_BYTES);
  private static final Work BATCH_WRITE = Work.ofWrite(BATCH_KEY_COUNT, RECORD_BYTES);
  private static final Work FULL_READ = Work.ofRead(KEY_COUNT, RECORD_BYTES);
  private static final Work LARGE_READ = Work.ofRead(1, LARGE_VALUE.size());

  private SdkCalls() {}

  static List<Call> listReads(FactdClient client, ClientOptions options) {
    return List.of(
        new Call(
            "connect, get, close", ONE, READ.add(Work.ofRequest()), _ -> connectAndGet(options)),
        new Call("get", ONE, READ, _ -> client.get(SMALL_KEY)),
        new Call("get", LARGE, LARGE_READ, _ -> client.get(LARGE_KEY)),
        new Call("getAll", BATCH, BATCH_READ, _ -> client.getAll(BATCH_KEYS)),
        new Call("lookup", ONE, READ, _ -> requireValid(client.lookup(SMALL_KEY))),
        new Call("lookup", LARGE, LARGE_READ, _ -> requireValid(client.lookup(LARGE_KEY))),
        new Call(
            "lookup",
            "10,000 inputs",
            Work.ofRead(BATCH_KEY_COUNT, 0),
            _ -> requireValid(client.lookup(WIDE_KEY))),
        new Call(
            "lookupAll",
            ALL,
            FULL_READ,
            _ -> client.lookupAll(KEYS).forEach(Dataset::requireValid)),
        new Call("explain", "1 input", READ, _ -> client.explain(SMALL_KEY)),
        new Call("explain", "10,000 inputs", BATCH_READ, _ -> client.explain(WIDE_KEY)),
        new Call(
            "scanEvidence",
            "1 of 100,000 keys",
            Work.ofRead(KEY_COUNT, 0),
            _ -> requireCount(client.scanEvidence(SMALL_KEY), 1)),
        new Call(
            "scanEvidence",
            ALL,
            FULL_READ,
            _ -> requireCount(client.scanEvidence(PREFIX), KEY_COUNT)),
        new Call(
            "scanFacts",
            "1 of 100,000 keys",
            Work.ofRead(KEY_COUNT, 0),
            _ -> requireCount(client.scanFacts(SMALL_KEY), 1)),
        new Call(
            "scanFacts", ALL, FULL_READ, _ -> requireCount(client.scanFacts(PREFIX), KEY_COUNT)),
        new Call("getTopology", "", Work.ofRequest(), _ -> client.getTopology()),
        new Call("getNodeStatuses", "", Work.ofRequest(), _ -> client.getNodeStatuses()));
  }

  /** The calls that grow the data come last. */
  static List<Call> listWrites(FactdClient client) {
    Map<String, ByteString> batch =
        Maps.toMap(Dataset.listKeys("written/", BATCH_KEY_COUNT), _ -> SMALL_VALUE);
    Definition redefined = Dataset.createDefinitions(List.of("redefined")).getFirst();
    Work twoWrites = WRITE.add(WRITE);
    return List.of(
        new Call("put", ONE, WRITE, _ -> client.put("written", SMALL_VALUE)),
        new Call(
            "put",
            LARGE,
            Work.ofWrite(1, LARGE_VALUE.size()),
            _ -> client.put("written", LARGE_VALUE)),
        new Call("putAll", BATCH, BATCH_WRITE, _ -> client.putAll(batch)),
        new Call("publish, flush", BATCH, BATCH_WRITE, _ -> publishAll(client, batch)),
        new Call(
            "compareAndSet",
            ONE,
            WRITE,
            index -> client.compareAndSet("created/" + index, 0, SMALL_VALUE)),
        new Call("delete", ONE, WRITE, index -> client.delete("created/" + index)),
        new Call(
            "setFunctionVersion",
            "",
            WRITE,
            index -> client.setFunctionVersion("unused", index + 1)),
        new Call(
            "setHoldPolicy, removeHoldPolicy",
            "",
            twoWrites,
            _ -> {
              client.setHoldPolicy("held/", Duration.ZERO);
              client.removeHoldPolicy("held/");
            }),
        new Call(
            "subscribe, unsubscribe",
            "",
            twoWrites,
            index -> {
              client.subscribe("timed-" + index, "");
              client.unsubscribe("timed-" + index);
            }),
        new Call(
            "invalidate, lookup",
            "1 repair",
            twoWrites.add(READ),
            _ -> repairFact(client, SMALL_KEY)),
        new Call(
            "invalidate, lookup",
            "1 repair of 10,000 inputs",
            BATCH_WRITE.add(WRITE).add(BATCH_READ),
            _ -> repairFact(client, WIDE_KEY)),
        new Call("redefine", ONE, WRITE, _ -> client.redefine(redefined)),
        new Call("define", ONE, WRITE, index -> defineKeys(client, "defined/" + index + "/", 1)),
        new Call("deleteFact", ONE, WRITE, index -> client.deleteFact("defined/" + index + "/0")),
        new Call(
            "defineAll",
            BATCH,
            BATCH_WRITE,
            index -> defineKeys(client, "bulk/" + index + "/", BATCH_KEY_COUNT)));
  }

  private static void connectAndGet(ClientOptions options) {
    try (FactdClient client = FactdClient.connect(options)) {
      client.get(SMALL_KEY);
    }
  }

  static void requireCount(Iterator<?> items, int expectedCount) {
    int count = Iterators.size(items);
    verify(count == expectedCount, "Expected %s items in the scan, got %s", expectedCount, count);
  }

  private static void publishAll(FactdClient client, Map<String, ByteString> values) {
    Publisher publisher = client.createPublisher();
    for (Map.Entry<String, ByteString> entry : values.entrySet()) {
      var _ = publisher.publish(entry.getKey(), entry.getValue());
    }
    publisher.flush();
  }

  private static void repairFact(FactdClient client, String key) {
    client.invalidate(key);
    requireValid(client.lookup(key, Dataset.WAIT));
  }

  private static void defineKeys(FactdClient client, String prefix, int count) {
    client.defineAll(Dataset.createDefinitions(Dataset.listKeys(prefix, count)));
  }
}
