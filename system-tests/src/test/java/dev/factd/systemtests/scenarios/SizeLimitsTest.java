package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.protocol.KeyKind.KEY_KIND_FACT;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.ResultKind.RESULT_KIND_FAIL;
import static dev.factd.systemtests.scenarios.Elections.runInOneTerm;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.decodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.parseIndex;
import static dev.factd.systemtests.scenarios.Fixtures.readEvidenceNumber;
import static dev.factd.systemtests.scenarios.Fixtures.readFactNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitForResult;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.factd.client.PermanentException;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Result;
import dev.factd.protocol.VersionedKey;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large values and wide and deep graphs, each loaded and then repaired after a change. */
class SizeLimitsTest extends SharedClusterTestBase {
  private static final int INPUT_COUNT = 10_000;

  @Test
  void storesValuesOfOneMebibyteAndRefusesLargerOnes() {
    List<String> keys = createKeys("large/", 8);
    client.put("large/rate", createRandomValue(0));
    client.defineAll(createDefinitions(keys, "large"));
    client.define(createDefinition("large/last", "largeLast"));
    client.define(createDefinition("oversized", "oversized"));
    ByteString oversized = createRandomValue(0).concat(encodeNumber(0));
    try (Worker _ =
        cluster
            .buildWorker()
            .register("large", copyEvidence("large/rate"))
            .register("largeLast", context -> context.readFacts(keys).getLast())
            .register("oversized", _ -> oversized)
            .start()) {
      for (int seed = 1; seed <= 2; seed++) {
        ByteString value = createRandomValue(seed);
        client.put("large/rate", value);
        assertThat(client.get("large/rate").getValue().equals(value)).isTrue();
        assertThat(cluster.waitUntilValid(List.of("large/last", keys.getFirst())))
            .allMatch(result -> result.getValue().equals(value));
      }
      assertThatThrownBy(() -> client.put("large/rate", oversized))
          .isInstanceOf(PermanentException.class)
          .hasMessageContaining(Integer.toString(Limits.MAX_VALUE_BYTES));
      waitForFailure("oversized", Limits.MAX_VALUE_BYTES);
    }
  }

  @Test
  void refusesEvidenceReadAbove32Mebibytes() {
    client.put("repeated", createRandomValue(0));
    assertThat(client.getAll(Collections.nCopies(31, "repeated")).getRecordsCount()).isEqualTo(31);
    assertThatThrownBy(() -> client.getAll(Collections.nCopies(33, "repeated")))
        .isInstanceOf(PermanentException.class)
        .hasMessageContaining(Integer.toString(32 << 20));
  }

  @ParameterizedTest
  @CsvSource({
    "KEY_KIND_EVIDENCE, false",
    "KEY_KIND_EVIDENCE, true",
    "KEY_KIND_FACT, false",
    "KEY_KIND_FACT, true"
  })
  void repairsFactWith10000DirectInputs(KeyKind kind, boolean hasHints) {
    String name = "sum-" + kind.getNumber() + "-" + hasHints;
    List<String> inputKeys = putInputs(name + "/");
    List<InputKey> inputs = createInputKeys(kind, inputKeys);
    client.define(
        createDefinition(name, name).toBuilder()
            .addAllInputHints(hasHints ? inputs : List.of())
            .build());
    if (kind == KEY_KIND_FACT) {
      client.defineAll(createDefinitions(inputKeys, name + "-input"));
    }
    try (Worker _ =
        cluster
            .buildWorker()
            .slots(64)
            .register(name, sumInputs(inputs))
            .register(name + "-input", context -> context.readEvidence(context.getKey()).get())
            .start()) {
      cluster.waitForValue(name, INPUT_COUNT);
      assertThat(client.explain(name).getDirectInputsCount()).isEqualTo(INPUT_COUNT);
      client.put(inputKeys.getLast(), encodeNumber(2));
      cluster.waitForValue(name, INPUT_COUNT + 1);
      putAll(inputKeys, 3);
      cluster.waitForValue(name, 3 * INPUT_COUNT);
    }
  }

  @Test
  void failsFactWithTooManyDirectInputs() {
    List<String> keys = createKeys("absent/", Limits.MAX_DIRECT_INPUT_COUNT + 1);
    client.define(createDefinition("tooWide", "tooWide"));
    FactFunction function = context -> encodeNumber(context.readEvidence(keys).size());
    try (Worker _ = cluster.buildWorker().register("tooWide", function).start()) {
      waitForFailure("tooWide", Limits.MAX_DIRECT_INPUT_COUNT);
    }
  }

  @Test
  void workerTruncatesFailureMessageThatExceedsOneRequest() {
    client.define(createDefinition("verbose", "verbose"));
    String message = "x".repeat(Limits.MAX_MESSAGE_BYTES);
    FactFunction function =
        _ -> {
          throw new IllegalStateException(message);
        };
    try (Worker _ = cluster.buildWorker().register("verbose", function).start()) {
      assertThat(waitForFailureMessage("verbose"))
          .hasSize(2000)
          .startsWith("java.lang.IllegalStateException: xxx")
          .endsWith("x...");
    }
  }

  @Test
  void serverTruncatesFailureMessage() throws Exception {
    runInOneTerm(
        cluster,
        "manual",
        name -> {
          client.define(createDefinition(name, name));
          Result.Builder failure =
              Result.newBuilder().setKind(RESULT_KIND_FAIL).setFailureMessage("x".repeat(2001));
          try (ManualWorker worker = new ManualWorker(cluster, name)) {
            assertThat(worker.sendResult(worker.claimLease(), failure)).isEqualTo(OUTCOME_ACCEPTED);
            assertThat(waitForFailureMessage(name)).isEqualTo("x".repeat(1997) + "...");
          }
        });
  }

  @Test
  void failureMessageOfLongCycleHas64Keys() {
    List<String> keys = createKeys("ring/", 100);
    client.defineAll(createDefinitions(keys, "ring"));
    FactFunction function =
        context -> context.readFact(keys.get((parseIndex(context.getKey()) + 1) % keys.size()));
    try (Worker _ = cluster.buildWorker().register("ring", function).start()) {
      String message = waitForFailureMessage(keys.getFirst());
      assertThat(
              Pattern.compile("ring/\\d+")
                  .matcher(message)
                  .results()
                  .map(MatchResult::group)
                  .distinct())
          .as(message)
          .hasSize(64);
    }
  }

  @Test
  void repairsChainOf2000Facts() {
    List<String> keys = createKeys("deep/", 2000);
    FactFunction function =
        context -> {
          int index = parseIndex(context.getKey());
          return encodeNumber(
              index == 0
                  ? readEvidenceNumber(context, "deep/rate")
                  : readFactNumber(context, keys.get(index - 1)) + 1);
        };
    client.put("deep/rate", encodeNumber(1));
    client.defineAll(createDefinitions(keys, "deep"));
    try (Worker _ = cluster.buildWorker().register("deep", function).start()) {
      cluster.waitForValue(keys.getLast(), 2000);
      client.put("deep/rate", encodeNumber(2));
      assertThat(client.lookup(keys.getLast()).getValue()).isNotEqualTo(encodeNumber(2000));
      cluster.waitForValue(keys.getLast(), 2001);
      assertThat(client.explain(keys.getLast()).getTransitiveEvidenceList())
          .extracting(VersionedKey::getKey)
          .contains("deep/rate");
    }
  }

  @Test
  void repairs20000DependentsOfFactWith10000Inputs() {
    List<String> inputKeys = putInputs("index/input/");
    List<String> keys = createKeys("index/dependent/", 20_000);
    client.define(createDefinition("index", "index"));
    client.defineAll(createDefinitions(keys, "dependent"));
    try (Worker _ =
        cluster
            .buildWorker()
            .slots(64)
            .register("index", sumInputs(createInputKeys(KEY_KIND_EVIDENCE, inputKeys)))
            .register("dependent", context -> context.readFact("index"))
            .start()) {
      cluster.waitForValues(keys, INPUT_COUNT);
      client.put(inputKeys.get(INPUT_COUNT / 2), encodeNumber(2));
      cluster.waitForValues(keys, INPUT_COUNT + 1);
      assertThat(client.explain(keys.getLast()).getTransitiveEvidenceList())
          .filteredOn(input -> input.getKind() == KEY_KIND_EVIDENCE)
          .hasSize(INPUT_COUNT);
    }
  }

  @Test
  void refusesExplanationThatExceedsOneMessage() {
    // Five facts read 15,000 records each, whose keys have about 1,000 bytes.
    List<String> partKeys = createKeys("long/part/", 5);
    FactFunction readPart =
        context -> encodeNumber(context.readEvidence(createLongKeys(context.getKey())).size());
    partKeys.forEach(
        key -> Lists.partition(createLongKeys(key), 5000).forEach(keys -> putAll(keys, 1)));
    client.defineAll(createDefinitions(partKeys, "longPart"));
    client.define(createDefinition("long/total", "longTotal"));

    try (Worker _ =
        cluster
            .buildWorker()
            .register("longPart", readPart)
            .register("longTotal", sumInputs(createInputKeys(KEY_KIND_FACT, partKeys)))
            .start()) {
      cluster.waitForValue("long/total", 75_000);
    }

    assertThatThrownBy(() -> client.explain("long/total"))
        .isInstanceOf(PermanentException.class)
        .hasMessageContaining("75000 evidence records");
  }

  private static List<String> createLongKeys(String prefix) {
    return createKeys(prefix + "/" + "k".repeat(980), 15_000);
  }

  /** Writes {@link #INPUT_COUNT} evidence records with the value 1, and returns their keys. */
  private List<String> putInputs(String prefix) {
    List<String> keys = createKeys(prefix, INPUT_COUNT);
    putAll(keys, 1);
    return keys;
  }

  private void putAll(List<String> keys, long value) {
    client.putAll(Maps.toMap(keys, _ -> encodeNumber(value)));
  }

  private void waitForFailure(String key, int limit) {
    waitUntilAsserted(
        () -> assertThat(waitForFailureMessage(key)).contains(Integer.toString(limit)));
  }

  private String waitForFailureMessage(String key) {
    return waitForResult(
            () -> client.lookup(key), result -> result.getStatus() == FACT_STATUS_FAILED)
        .getMessage();
  }

  private static List<InputKey> createInputKeys(KeyKind kind, List<String> keys) {
    return keys.stream()
        .map(key -> InputKey.newBuilder().setKind(kind).setKey(key).build())
        .toList();
  }

  private static FactFunction sumInputs(List<InputKey> inputs) {
    return context ->
        encodeNumber(
            context.readInputs(inputs).stream()
                .mapToLong(input -> decodeNumber(input.getValue()))
                .sum());
  }

  private static ByteString createRandomValue(long seed) {
    byte[] bytes = new byte[Limits.MAX_VALUE_BYTES];
    new Random(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
