package dev.factd.systemtests.scenarios;

import com.google.protobuf.ByteString;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Definition;
import dev.factd.worker.FactContext;
import dev.factd.worker.FactFunction;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.awaitility.core.ThrowingRunnable;

/** Builds keys, definitions and values, and waits for conditions. Values are decimal numbers. */
final class Fixtures {
  /** Only bounds a failing test. It is not a latency expectation. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private Fixtures() {}

  static ByteString encodeNumber(long number) {
    return ByteString.copyFromUtf8(Long.toString(number));
  }

  static long decodeNumber(ByteString value) {
    return Long.parseLong(value.toStringUtf8());
  }

  static long readEvidenceNumber(FactContext context, String key) {
    return decodeNumber(context.readEvidence(key).orElseThrow());
  }

  static long readFactNumber(FactContext context, String key) {
    return decodeNumber(context.readFact(key));
  }

  /** Returns a function whose value is that of the evidence record {@code evidenceKey}. */
  static FactFunction copyEvidence(String evidenceKey) {
    return context -> context.readEvidence(evidenceKey).orElseThrow();
  }

  /** Returns {@code prefix + 0} through {@code prefix + (keyCount - 1)}. */
  static List<String> createKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
  }

  /** Returns the number after the last slash of {@code key}. */
  static int parseIndex(String key) {
    return Integer.parseInt(key.substring(key.lastIndexOf('/') + 1));
  }

  static Definition createDefinition(String key, String function) {
    return Definition.newBuilder().setKey(key).setFunction(function).build();
  }

  static List<Definition> createDefinitions(List<String> keys, String function) {
    return keys.stream().map(key -> createDefinition(key, function)).toList();
  }

  static void waitUntil(String description, Callable<Boolean> condition) {
    configureWait().alias(description).until(condition);
  }

  static void waitUntilNotReady(LocalNode node) {
    waitUntil(
        "node " + node.getId() + " reports the partition",
        () -> node.fetchStatus().filter(status -> !status.getIsReady()).isPresent());
  }

  /** Returns the first result of {@code supplier} that matches {@code condition}. */
  static <T> T waitForResult(Callable<T> supplier, Predicate<T> condition) {
    return configureWait().until(supplier, condition);
  }

  static void waitUntilAsserted(ThrowingRunnable assertion) {
    configureWait().untilAsserted(assertion);
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(
        queue.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS), "No message within " + TIMEOUT);
  }

  private static ConditionFactory configureWait() {
    // The handler of uncaught exceptions is global, and tests run concurrently.
    return Awaitility.await()
        .dontCatchUncaughtExceptions()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(TIMEOUT);
  }
}
