package dev.factd.bench.verify;

import com.google.protobuf.ByteString;
import dev.factd.checker.Rule;
import dev.factd.checker.Violation;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.WriteRequest;
import dev.factd.worker.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Changes and checks the data of a {@link RecoveryCheck}. The fact copy/i has the value of
 * record/i, and chain/i has the value of copy/i. Owned by one thread.
 */
final class RecoveryModel {
  private static final int RECORD_COUNT = 24;
  private static final String ABSENT = "absent";

  private final SplittableRandom random;
  private final Consumer<Violation> violations;
  // For each record: the last value that every disk has, then all later values.
  private final List<List<String>> possibleValues = new ArrayList<>();
  private final Map<String, NavigableMap<Long, String>> valuesByFactVersion = new HashMap<>();
  private final Set<String> valuesAfterRecovery = new HashSet<>();
  private final Map<String, Long> versionsBeforeRecovery = new HashMap<>();
  private long lastRevision;
  private int writeCount;
  private int lostCount;

  RecoveryModel(SplittableRandom random, Consumer<Violation> violations) {
    this.random = random;
    this.violations = violations;
  }

  static Worker startWorker(ClientOptions options) {
    return Worker.builder(options)
        .slots(8)
        .register(
            "copy",
            fact ->
                fact.readEvidence(fact.getKey().replace("copy", "record"))
                    .orElse(ByteString.copyFromUtf8(ABSENT)))
        .register("chain", fact -> fact.readFact(fact.getKey().replace("chain", "copy")))
        .start();
  }

  void defineFacts(FactdClient client) {
    for (int index = 0; index < RECORD_COUNT; index++) {
      possibleValues.add(new ArrayList<>(List.of(ABSENT)));
      for (String function : List.of("copy", "chain")) {
        client.define(
            Definition.newBuilder().setKey(function + "/" + index).setFunction(function).build());
      }
    }
  }

  /** Puts or deletes each record, invalidates its fact, or leaves it unchanged. */
  void changeRecords(FactdClient client) {
    for (int index = 0; index < RECORD_COUNT; index++) {
      WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
      String key = "record/" + index;
      switch (random.nextInt(6)) {
        case 0 -> {
          continue;
        }
        case 1 -> request.addChangesBuilder().setInvalidateFact("copy/" + index);
        case 2 -> {
          possibleValues.get(index).add(ABSENT);
          request.addChangesBuilder().setDeleteEvidence(key);
        }
        default -> {
          String value = "value-" + ++writeCount;
          possibleValues.get(index).add(value);
          valuesAfterRecovery.add(value);
          request
              .addChangesBuilder()
              .getPutBuilder()
              .setKey(key)
              .setValue(ByteString.copyFromUtf8(value));
        }
      }
      long revision = client.write(request.build()).getRevision();
      if (revision <= lastRevision) {
        report(
            Rule.P1_DURABILITY,
            key,
            "a write got revision " + revision + " after revision " + lastRevision);
      }
      lastRevision = revision;
    }
  }

  /** No recovery may lose the changes so far. */
  void markDurable() {
    possibleValues.forEach(values -> values.subList(0, values.size() - 1).clear());
  }

  /** Reads which values have survived a recovery, and expects those from now on. */
  void adoptRecords(FactdClient client) {
    for (int index = 0; index < RECORD_COUNT; index++) {
      String key = "record/" + index;
      EvidenceRecord record = client.get(key);
      String value = record.getVersion() == 0 ? ABSENT : record.getValue().toStringUtf8();
      if (!possibleValues.get(index).contains(value)) {
        report(
            Rule.P1_DURABILITY,
            key,
            "the value is " + value + ", expected one of " + possibleValues.get(index));
      }
      lostCount += value.equals(possibleValues.get(index).getLast()) ? 0 : 1;
      possibleValues.set(index, new ArrayList<>(List.of(value)));
    }
    valuesAfterRecovery.clear();
    valuesByFactVersion.forEach((key, values) -> versionsBeforeRecovery.put(key, values.lastKey()));
  }

  int getLostCount() {
    return lostCount;
  }

  /** Checks every VALID answer, and returns whether all facts are VALID. */
  boolean checkFacts(FactdClient client) {
    boolean areAllValid = true;
    for (String function : List.of("copy", "chain")) {
      List<String> keys =
          IntStream.range(0, RECORD_COUNT).mapToObj(index -> function + "/" + index).toList();
      List<LookupResult> results = client.lookupAll(keys);
      for (int index = 0; index < RECORD_COUNT; index++) {
        if (results.get(index).getStatus() == FactStatus.FACT_STATUS_VALID) {
          checkAnswer(keys.get(index), results.get(index), possibleValues.get(index).getLast());
        } else {
          areAllValid = false;
        }
      }
    }
    return areAllValid;
  }

  private void checkAnswer(String key, LookupResult result, String expectedValue) {
    String value = result.getValue().toStringUtf8();
    long version = result.getVersion();
    String earlierValue =
        valuesByFactVersion.computeIfAbsent(key, _ -> new TreeMap<>()).put(version, value);
    if (!value.equals(expectedValue)) {
      report(
          Rule.P2_FRESHNESS, key, "VALID with " + value + ", but the record is " + expectedValue);
    } else if ((earlierValue != null && !earlierValue.equals(value))
        || (valuesAfterRecovery.contains(value)
            && version <= versionsBeforeRecovery.getOrDefault(key, 0L))) {
      report(
          Rule.P4_NOTICE,
          key,
          "the new value "
              + value
              + " has version "
              + version
              + ", which is not above every earlier version");
    }
  }

  private void report(Rule rule, String key, String problem) {
    violations.accept(new Violation(rule, key, problem));
  }
}
