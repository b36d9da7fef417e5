package dev.factd.core.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HintCacheTest {
  /** The hints of one task take about 6,400 bytes. */
  @Test
  void oldestHintsAreEvictedDownToTheRequiredInput() {
    HintCache cache = new HintCache(() -> 15_000);
    List<InputRef> hints =
        IntStream.range(0, 100)
            .mapToObj(index -> InputRef.of(KeyHash.FACT, ("cost/" + index).getBytes(UTF_8)))
            .toList();
    List<Task> tasks = IntStream.range(0, 4).mapToObj(HintCacheTest::createTask).toList();
    Attempt attempt = new Attempt(Closure.EMPTY);
    attempt.setRequestedInputs(List.of(hints.getLast()));
    tasks.getFirst().attempt = attempt;

    tasks.forEach(task -> cache.putHints(task, hints));

    assertThat(tasks)
        .extracting(task -> task.hints)
        .containsExactly(List.of(hints.getLast()), null, hints, hints);
  }

  /** The cache reads no function. */
  @SuppressWarnings("NullAway")
  private static Task createTask(long hash) {
    RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
    return new Task(
        encoder.create(hash, Definition.getDefaultInstance(), 0), null, new Cause(0, 0, 0), 0);
  }
}
