import dev.factd.bench.sample.AttemptSample;
import dev.factd.bench.sample.Samples;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Prints as CSV how many functions returned in each interval, and the mean count of busy slots. The
 * times are seconds on the coordinator's monotonic clock.
 *
 * <p>Usage: {@code java -cp 'LIB/*' SlotUsage.java HISTORY_DIRECTORY}
 */
public final class SlotUsage {
  private static final long INTERVAL_NANOS = 250_000_000;

  /** A longer sleep belongs to a paused worker. */
  private static final long MAX_SLEEP_NANOS = 2_000_000_000;

  private SlotUsage() {}

  public static void main(String[] arguments) throws IOException {
    System.out.println("start_s,run_count,busy_slot_count");
    new Samples<>(Path.of(arguments[0]), AttemptSample.FORMAT)
        .stream()
            .filter(attempt -> attempt.sleepNanos() < MAX_SLEEP_NANOS)
            .collect(
                Collectors.groupingBy(
                    attempt -> attempt.returnNanos() / INTERVAL_NANOS * INTERVAL_NANOS,
                    TreeMap::new,
                    Collectors.summarizingLong(AttemptSample::sleepNanos)))
            .forEach(
                (startNanos, sleeps) ->
                    System.out.printf(
                        Locale.ROOT,
                        "%.3f,%d,%d%n",
                        startNanos / 1e9,
                        sleeps.getCount(),
                        sleeps.getSum() / INTERVAL_NANOS));
  }
}
