import dev.factd.bench.graph.Dependents;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.sample.NoticeSample;
import dev.factd.bench.sample.Samples;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadParser;
import dev.factd.protocol.ShardMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Prints as CSV when all subscribers had the notices of a storm, by shard and fact family. The
 * times are seconds on the coordinator's monotonic clock. The graph must have no {@code switch_on}.
 *
 * <p>Usage: {@code java -cp 'LIB/*' StormNotices.java WORKLOAD HISTORY_DIRECTORY SHARD_COUNT
 * KEY=REVISION...}, with the history of {@code factd bench --keep-data}.
 */
public final class StormNotices {
  private StormNotices() {}

  public static void main(String[] arguments) throws IOException {
    Workload workload = WorkloadParser.parseFile(Path.of(arguments[0]));
    Graph graph = new Graph(workload);
    var notices = new Samples<>(Path.of(arguments[1]), NoticeSample.FORMAT);
    int shardCount = Integer.parseInt(arguments[2]);
    ShardMap shards = ShardMap.of(shardCount, shardCount);
    System.out.println("key,revision,shard,family,count,first_s,half_s,ninety_s,last_s");
    for (String storm : Arrays.asList(arguments).subList(3, arguments.length)) {
      String key = storm.substring(0, storm.indexOf('='));
      long revision = Long.parseLong(storm.substring(key.length() + 1));
      int evidence = graph.getFamily(key.substring(0, key.indexOf('/'))).parseId(key);
      var dependents = new Dependents(graph, id -> id == evidence, graph::computeInitialDigest);
      long[] nanos = findNoticeNanos(notices, dependents, revision, workload.subscriberCount());
      Map<String, List<Long>> nanosByGroup = new TreeMap<>();
      for (Workload.FactFamily family : workload.facts()) {
        for (int fact : dependents.listFacts(graph.getFamily(family.name()))) {
          int shard = shards.getShard(graph.getFactKey(fact));
          String name = family.name();
          for (String group :
              List.of("all,all", "all," + name, shard + ",all", shard + "," + name)) {
            nanosByGroup
                .computeIfAbsent(group, _ -> new ArrayList<>())
                .add(nanos[dependents.findIndex(fact)]);
          }
        }
      }
      nanosByGroup.forEach(
          (group, values) -> printQuantiles(key + "," + revision + "," + group, values));
    }
  }

  /** Returns a time for each dependent, which is {@code Long.MAX_VALUE} if a notice is missing. */
  private static long[] findNoticeNanos(
      Samples<NoticeSample> notices, Dependents dependents, long revision, int subscriberCount) {
    long[] initial = new long[dependents.getCount() * subscriberCount];
    Arrays.fill(initial, Long.MAX_VALUE);
    var firstNanos = new AtomicLongArray(initial);
    notices.stream()
        .filter(notice -> notice.revision() >= revision && dependents.contains(notice.fact()))
        .forEach(
            notice ->
                firstNanos.accumulateAndGet(
                    dependents.findIndex(notice.fact()) * subscriberCount + notice.subscriber(),
                    notice.receiveNanos(),
                    Math::min));
    return IntStream.range(0, dependents.getCount())
        .mapToLong(
            index ->
                IntStream.range(index * subscriberCount, (index + 1) * subscriberCount)
                    .mapToLong(firstNanos::get)
                    .max()
                    .orElseThrow())
        .toArray();
  }

  private static void printQuantiles(String label, List<Long> nanos) {
    nanos.sort(null);
    System.out.print(label + "," + nanos.size());
    for (double quantile : new double[] {0, 0.5, 0.9, 1}) {
      System.out.printf(
          Locale.ROOT, ",%.3f", nanos.get((int) (quantile * (nanos.size() - 1))) / 1e9);
    }
    System.out.println();
  }
}
