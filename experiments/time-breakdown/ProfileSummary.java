import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;

/**
 * Prints the methods with the most samples in a flight recording, alone and with their callees.
 *
 * <p>Usage: {@code java ProfileSummary.java FILE THREAD_PREFIX START_UNIX_SECONDS SECONDS}
 */
public final class ProfileSummary {
  private ProfileSummary() {}

  public static void main(String[] arguments) throws IOException {
    Instant start = Instant.ofEpochSecond(Long.parseLong(arguments[2]));
    Instant end = start.plusSeconds(Long.parseLong(arguments[3]));
    List<List<String>> stacks =
        RecordingFile.readAllEvents(Path.of(arguments[0])).stream()
            .filter(event -> event.getEventType().getName().equals("jdk.ExecutionSample"))
            .filter(
                event -> event.getStartTime().isAfter(start) && event.getStartTime().isBefore(end))
            .filter(
                event -> event.getThread("sampledThread").getJavaName().startsWith(arguments[1]))
            .map(ProfileSummary::listMethods)
            .toList();
    System.out.println(stacks.size() + " samples. Alone:");
    printShares(stacks.stream().map(List::getFirst), stacks.size(), 15);
    System.out.println("With callees:");
    printShares(stacks.stream().flatMap(stack -> stack.stream().distinct()), stacks.size(), 80);
  }

  private static List<String> listMethods(RecordedEvent event) {
    return event.getStackTrace().getFrames().stream()
        .map(frame -> formatMethod(frame.getMethod()))
        .filter(name -> !name.contains("$$Lambda"))
        .toList();
  }

  private static String formatMethod(RecordedMethod method) {
    return method.getType().getName().replaceFirst("^([a-z0-9]+\\.)*", "") + "." + method.getName();
  }

  private static void printShares(Stream<String> methods, int sampleCount, int limit) {
    methods.collect(Collectors.groupingBy(name -> name, Collectors.counting())).entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(limit)
        .forEach(
            entry ->
                System.out.printf(
                    Locale.ROOT,
                    "%5.1f%% %s%n",
                    100.0 * entry.getValue() / sampleCount,
                    entry.getKey()));
  }
}
