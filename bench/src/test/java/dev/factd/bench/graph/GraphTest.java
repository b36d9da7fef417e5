package dev.factd.bench.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadParser;
import dev.factd.checker.Oracle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GraphTest {
  private final Workload smoke = readWorkload("smoke");

  @Test
  void seedDeterminesValues() {
    long[] digests = computeDigests(new Graph(smoke), _ -> 0);

    assertThat(computeDigests(new Graph(smoke), _ -> 0)).isEqualTo(digests);
    assertThat(computeDigests(new Graph(smoke.withSeed(2)), _ -> 0)).isNotEqualTo(digests);
  }

  @Test
  void dependentsAreExactlyTheFactsWhoseValueChanges() {
    Graph graph = new Graph(smoke);
    int rate = graph.parseId("fx_rate/3");
    long[] before = computeDigests(graph, _ -> 0);
    long[] after = computeDigests(graph, evidence -> evidence == rate ? 1 : 0);

    Dependents dependents = new Dependents(graph, evidence -> evidence == rate, _ -> 0);

    assertThat(IntStream.range(0, before.length).filter(fact -> before[fact] != after[fact]))
        .hasSize(3000)
        .hasSize(dependents.getCount())
        .allMatch(dependents::contains);
  }

  @Test
  void recordDependentsAgreeWithTheDependentsOfEachRecord() {
    Graph graph = new Graph(smoke);
    List<Integer> records = List.of(graph.parseId("fx_rate/3"), graph.parseId("supplier_cost/3"));

    RecordDependents dependents = new RecordDependents(graph, records::contains, _ -> 0);

    for (int record : records) {
      Dependents expected = new Dependents(graph, evidence -> evidence == record, _ -> 0);
      assertThat(dependents.getRecordsByFact().entrySet())
          .filteredOn(entry -> Ints.contains(entry.getValue(), record))
          .isNotEmpty()
          .hasSize(expected.getCount())
          .allMatch(entry -> expected.contains(entry.getKey()));
    }
  }

  @Test
  void taggedKeysRoundTrip() {
    Graph graph = new Graph(readWorkload("fulwood-tagged"));
    Family quotes = graph.getFamily("quote");
    int index = quotes.tagCount() + 7;

    assertThat(graph.getFactKey(quotes.firstId() + index)).isEqualTo("quote/{7}/" + index);
    assertThat(graph.parseId("quote/{7}/" + index)).isEqualTo(quotes.firstId() + index);
  }

  @Test
  void sampledChainLeadsFromARecordToTheLastFamily() {
    Graph graph = new Graph(smoke);
    int rate = graph.parseId("fx_rate/3");

    List<Integer> chain = new DependentSample(graph).listChain(rate);

    assertThat(chain).allMatch(new Dependents(graph, id -> id == rate, _ -> 0)::contains);
    assertThat(graph.getFactKey(chain.getLast())).startsWith("quote/");
  }

  @Test
  void sleepsHaveTheSpecifiedMedianAndP99() {
    Graph graph = new Graph(smoke);
    Family quotes = graph.getFamily("quote");
    long[] sleepNanos =
        IntStream.range(quotes.firstId(), quotes.getEndId())
            .mapToLong(graph.getFunction(quotes.firstId())::computeSleepNanos)
            .sorted()
            .toArray();

    assertThat(sleepNanos[10_000]).isCloseTo(3_000_000, withinPercentage(3));
    assertThat(sleepNanos[19_800]).isCloseTo(15_000_000, withinPercentage(8));
  }

  @Test
  void switchOnRecordShiftsInputs() {
    Graph graph = new Graph(readWorkload("dynamic-routing"));
    int fact = graph.parseId("route/23");
    int[] first = graph.getFunction(fact).listInputs(fact, _ -> 1);
    int[] second = graph.getFunction(fact).listInputs(fact, _ -> 2);

    assertThat(first).hasSize(4).startsWith(graph.parseId("routing_rule/3"));
    assertThat(second).hasSize(4).startsWith(first[0]).doesNotContain(first[1]);
  }

  @Test
  void unchangedFractionOfValuesIgnoresInputs() {
    Graph graph = new Graph(readWorkload("dynamic-routing"));
    long[] before = computeDigests(graph, _ -> 0);
    long[] after = computeDigests(graph, _ -> 1);
    int count = graph.getFamily("leg_cost").count();

    assertThat(IntStream.range(0, count).filter(fact -> before[fact] == after[fact]).count())
        .isCloseTo(count / 2, withinPercentage(2));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1, 1.5})
  void zipfGivesFirstRankItsProbability(double theta) {
    var selector = new Workload.Selector(Workload.Selector.Kind.ZIPF, theta);
    IndexSampler sampler = IndexSampler.create(selector, 100, 1, 2);
    int[] counts = new int[100];
    IntStream.range(0, 200_000).forEach(draw -> counts[sampler.sampleIndex(draw)]++);
    double expected = 1 / IntStream.rangeClosed(1, 100).mapToDouble(r -> Math.pow(r, -theta)).sum();

    assertThat(counts).doesNotContain(0);
    assertThat(Arrays.stream(counts).max().orElseThrow() / 200_000.0)
        .isCloseTo(expected, within(0.005));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 100})
  void anyCorruptByteChangesDigest(int byteCount) {
    long digest = Values.toDigest(0x8123456789ABCDEFL, byteCount);
    ByteString value = Values.encodeValue(digest, byteCount);

    assertThat(Values.decodeDigest(value, byteCount)).isEqualTo(digest);
    assertThat(Values.decodeDigest(value.substring(0, byteCount - 1), byteCount))
        .isNotEqualTo(digest);
    for (int index = 0; index < byteCount; index++) {
      byte[] corrupt = value.toByteArray();
      corrupt[index] ^= 1;
      assertThat(Values.decodeDigest(ByteString.copyFrom(corrupt), byteCount)).isNotEqualTo(digest);
    }
  }

  private static Workload readWorkload(String name) {
    return WorkloadParser.parseFile(Path.of("../workloads", name + ".json"));
  }

  private static long[] computeDigests(Graph graph, IntToLongFunction evidenceDigests) {
    long[] digests = new long[graph.getFactCount()];
    Oracle.Inputs inputs =
        new Oracle.Inputs() {
          @Override
          public long readEvidence(int evidence) {
            return evidenceDigests.applyAsLong(evidence);
          }

          @Override
          public long readFact(int fact) {
            return digests[fact];
          }
        };
    Arrays.setAll(digests, fact -> graph.computeDigest(fact, inputs));
    return digests;
  }
}
