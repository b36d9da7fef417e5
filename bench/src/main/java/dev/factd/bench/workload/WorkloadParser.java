package dev.factd.bench.workload;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import dev.factd.bench.workload.Event.NodeFault;
import dev.factd.bench.workload.Event.Target;
import dev.factd.bench.workload.Workload.Selector;
import dev.factd.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Parses and validates the format of workloads/README.md. */
public final class WorkloadParser {
  private static final int MAX_KEY_COUNT = 2_000_000_000;
  private static final int MAX_PROCESS_COUNT = 1000;
  private static final int MAX_CLIENT_COUNT = 10_000;
  private static final int MAX_DELAY_MILLIS = 60_000;
  private static final int MAX_OCCURRENCE_COUNT = 1000;
  private static final String[] LOOKUP_FIELDS = {
    "from", "rate_per_s", "select", "theta", "wait_ms", "batch_size", "clients"
  };
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  // The size of each family parsed so far, by name.
  private final Map<String, Integer> evidenceCounts = new LinkedHashMap<>();
  private final Map<String, Integer> factCounts = new LinkedHashMap<>();
  private long keyCount;

  private WorkloadParser() {}

  /** Parses a file, or throws {@link WorkloadException}. */
  public static Workload parseFile(Path file) {
    try {
      return parseJson(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      throw new WorkloadException("workload file " + file + " does not exist");
    } catch (IOException | WorkloadException e) {
      throw new WorkloadException(file + ": " + e.getMessage());
    }
  }

  /** Parses a JSON document, or throws {@link WorkloadException}. */
  public static Workload parseJson(byte[] json) throws IOException {
    try {
      return new WorkloadParser().parseWorkload(new JsonField(MAPPER.readTree(json), ""));
    } catch (JsonProcessingException e) {
      JsonLocation location = Objects.requireNonNullElse(e.getLocation(), JsonLocation.NA);
      throw new WorkloadException(
          String.format(
              Locale.ROOT,
              "invalid JSON at line %d, column %d: %s",
              location.getLineNr(),
              location.getColumnNr(),
              e.getOriginalMessage()));
    }
  }

  private Workload parseWorkload(JsonField root) {
    root.requireFields(
        "name",
        "seed",
        "duration_s",
        "cluster",
        "evidence",
        "facts",
        "workers",
        "lookups",
        "writes",
        "subscribers",
        "events");
    String name = root.get("name").readString();
    double durationSeconds = root.get("duration_s").readPositive();
    Workload.Cluster cluster = parseCluster(root.get("cluster"));
    int subscriberCount = root.get("subscribers").readOptionalInt(0, MAX_PROCESS_COUNT, 0);
    return new Workload(
        name,
        root.get("seed").readLong(),
        durationSeconds,
        cluster,
        root.get("evidence").readList(this::parseEvidenceFamily),
        root.get("facts").readNonEmptyList(this::parseFactFamily),
        parseWorkers(root.get("workers")),
        root.get("lookups").readList(field -> parseLookups(field.requireFields(LOOKUP_FIELDS))),
        root.get("writes").readList(this::parseWrites),
        subscriberCount,
        root
            .get("events")
            .readList(field -> parseOccurrences(field, durationSeconds, subscriberCount))
            .stream()
            .flatMap(List::stream)
            .toList(),
        /* isVerification= */ false);
  }

  private static Workload.Cluster parseCluster(JsonField field) {
    field.requireFields("nodes", "replicas", "zones");
    int nodeCount = field.get("nodes").readInt(1, MAX_PROCESS_COUNT);
    return new Workload.Cluster(
        nodeCount,
        field.get("replicas").readInt(1, nodeCount),
        field.get("zones").readOptionalInt(1, nodeCount, 0));
  }

  private Workload.EvidenceFamily parseEvidenceFamily(JsonField field) {
    field.requireFields("name", "count", "value_bytes");
    var family =
        new Workload.EvidenceFamily(
            parseFamilyName(field), parseFamilyCount(field), parseValueBytes(field));
    evidenceCounts.put(family.name(), family.count());
    return family;
  }

  private Workload.FactFamily parseFactFamily(JsonField field) {
    field.requireFields(
        "name",
        "count",
        "value_bytes",
        "compute_ms",
        "inputs",
        "unchanged_fraction",
        "failure_fraction",
        "tag_count");
    JsonField compute = field.get("compute_ms").requireFields("median", "p99");
    double median = compute.get("median").readAtLeast(0);
    JsonField unchanged = field.get("unchanged_fraction");
    JsonField failure = field.get("failure_fraction");
    var family =
        new Workload.FactFamily(
            parseFamilyName(field),
            parseFamilyCount(field),
            parseValueBytes(field),
            median,
            compute.get("p99").readAtLeast(median),
            field.get("inputs").readList(this::parseInput),
            unchanged.isPresent() ? unchanged.readFraction() : 0,
            failure.isPresent() ? failure.readFraction() : 0,
            field.get("tag_count").readOptionalInt(1, MAX_KEY_COUNT, 0));
    failure.require(family.failureFraction() < 1, "a number below 1, so that repairs can succeed");
    long inputCount = family.inputs().stream().mapToLong(Workload.Input::count).sum();
    if (inputCount > Limits.MAX_DIRECT_INPUT_COUNT) {
      throw field
          .get("inputs")
          .createError(inputCount + " inputs exceed the limit of " + Limits.MAX_DIRECT_INPUT_COUNT);
    }
    factCounts.put(family.name(), family.count());
    return family;
  }

  private String parseFamilyName(JsonField family) {
    JsonField field = family.get("name");
    String name = field.readString();
    field.require(!getFamilyNames().contains(name), "a name that no other family has");
    field.require(
        !(name + "/").startsWith(Workload.TRANSIENT_KEY_PREFIX),
        "a name whose keys do not start with " + Workload.TRANSIENT_KEY_PREFIX);
    return name;
  }

  private Set<String> getFamilyNames() {
    return Sets.union(evidenceCounts.keySet(), factCounts.keySet());
  }

  private int parseFamilyCount(JsonField family) {
    JsonField field = family.get("count");
    int count = field.readInt(1, MAX_KEY_COUNT);
    keyCount += count;
    field.require(keyCount <= MAX_KEY_COUNT, "at most " + MAX_KEY_COUNT + " keys in all families");
    return count;
  }

  private static int parseValueBytes(JsonField family) {
    return family.get("value_bytes").readInt(0, Limits.MAX_VALUE_BYTES);
  }

  private Workload.Input parseInput(JsonField field) {
    field.requireFields("from", "count", "select", "theta", "switch_on");
    JsonField switchOn = field.get("switch_on");
    return new Workload.Input(
        field.get("from").readChoice(getFamilyNames()),
        field.get("count").readOptionalInt(1, Limits.MAX_DIRECT_INPUT_COUNT, 1),
        parseSelector(field, "modulo", "uniform", "zipf"),
        switchOn.isPresent() ? switchOn.readChoice(evidenceCounts.keySet()) : null);
  }

  private static Selector parseSelector(JsonField parent, String... choices) {
    String select = parent.get("select").readChoice(List.of(choices));
    Selector.Kind kind = Selector.Kind.valueOf(select.toUpperCase(Locale.ROOT));
    JsonField theta = parent.get("theta");
    if (kind == Selector.Kind.ZIPF) {
      return new Selector(kind, theta.readPositive());
    }
    theta.require(!theta.isPresent(), "no theta with select " + select);
    return new Selector(kind, 0);
  }

  private static Workload.Workers parseWorkers(JsonField field) {
    field.requireFields("processes", "workers_per_process", "slots", "lease_ms", "connections");
    JsonField connections = field.get("connections");
    int workersPerProcess = field.get("workers_per_process").readInt(1, 100_000);
    return new Workload.Workers(
        field.get("processes").readInt(1, MAX_PROCESS_COUNT),
        workersPerProcess,
        field.get("slots").readInt(1, 100_000 / workersPerProcess),
        field.get("lease_ms").readInt(1, Integer.MAX_VALUE),
        connections.isPresent()
            && connections.readChoice(List.of("per_process", "per_worker")).equals("per_worker"));
  }

  private Workload.Lookups parseLookups(JsonField field) {
    JsonField dependentsOf = field.get("dependents_of");
    return new Workload.Lookups(
        field.get("from").readChoice(factCounts.keySet()),
        field.get("rate_per_s").readAtLeast(0),
        parseSelector(field, "uniform", "zipf"),
        field.get("wait_ms").readOptionalInt(0, Limits.MAX_WAIT_MILLIS, 0),
        field.get("batch_size").readOptionalInt(1, Limits.MAX_BATCH_COUNT, 1),
        dependentsOf.isPresent() ? parseEvidenceKey(dependentsOf) : null,
        field.get("clients").readOptionalInt(1, MAX_CLIENT_COUNT, 0));
  }

  private String parseEvidenceKey(JsonField field) {
    String key = field.readString();
    int separator = key.lastIndexOf('/');
    int count = evidenceCounts.getOrDefault(key.substring(0, Math.max(separator, 0)), 0);
    Integer index = Ints.tryParse(key.substring(separator + 1));
    field.require(index != null && index >= 0 && index < count, "the key of an evidence record");
    return key;
  }

  private Workload.Writes parseWrites(JsonField field) {
    field.requireFields("to", "rate_per_s", "select", "theta");
    return new Workload.Writes(
        field.get("to").readChoice(evidenceCounts.keySet()),
        field.get("rate_per_s").readAtLeast(0),
        parseSelector(field, "uniform", "zipf"));
  }

  /** Returns the event, followed by its repetitions that start before {@code runSeconds}. */
  private List<Event> parseOccurrences(JsonField field, double runSeconds, int subscriberCount) {
    double firstAt = field.get("at_s").readAtLeast(0);
    field.get("at_s").require(firstAt <= runSeconds, "at most duration_s (" + runSeconds + ")");
    JsonField every = field.get("every_s");
    double interval = every.isPresent() ? every.readPositive() : Double.MAX_VALUE;
    double count = Math.max(1, Math.ceil((runSeconds - firstAt) / interval));
    every.require(
        count <= MAX_OCCURRENCE_COUNT, "at most " + MAX_OCCURRENCE_COUNT + " occurrences");
    return IntStream.range(0, (int) count)
        .mapToObj(index -> parseEvent(field, firstAt + index * interval, subscriberCount))
        .toList();
  }

  private Event parseEvent(JsonField field, double at, int subscriberCount) {
    String type = field.get("type").readString();
    JsonField duration = field.get("duration_s");
    return switch (type) {
      case "storm" -> {
        requireEventFields(field, "evidence", "indexes");
        String evidence = field.get("evidence").readChoice(evidenceCounts.keySet());
        yield new Event.Storm(at, evidence, parseIndexes(field, evidence));
      }
      case "churn" -> {
        requireEventFields(field, "evidence", "indexes", "rate_per_s", "duration_s");
        String evidence = field.get("evidence").readChoice(evidenceCounts.keySet());
        double rate = field.get("rate_per_s").readPositive();
        yield new Event.Churn(
            at, evidence, parseIndexes(field, evidence), rate, duration.readPositive());
      }
      case "lookup_burst" -> {
        requireEventFields(
            field,
            ObjectArrays.concat(
                LOOKUP_FIELDS, new String[] {"duration_s", "dependents_of"}, String.class));
        yield new Event.LookupBurst(at, parseLookups(field), duration.readPositive());
      }
      case "create_and_delete" -> {
        requireEventFields(field, "from", "rate_per_s", "lifetime_s", "duration_s");
        yield new Event.CreateAndDelete(
            at,
            field.get("from").readChoice(factCounts.keySet()),
            field.get("rate_per_s").readPositive(),
            field.get("lifetime_s").readAtLeast(0),
            duration.readPositive());
      }
      case "pause_workers", "kill_workers", "break_workers" -> {
        requireEventFields(field, "fraction", "duration_s");
        double fraction = field.get("fraction").readFraction();
        yield new Event.WorkerFault(
            at,
            Event.WorkerFault.Kind.valueOf(type.toUpperCase(Locale.ROOT)),
            fraction,
            duration.readAtLeast(0));
      }
      case "pause_node", "kill_node", "kill_zone", "wipe_node", "rollback_node" -> {
        requireEventFields(field, "target", "duration_s");
        NodeFault.Kind kind = NodeFault.Kind.valueOf(type.toUpperCase(Locale.ROOT));
        yield new NodeFault(at, kind, parseTarget(field.get("target")), duration.readAtLeast(0));
      }
      case "partition" -> {
        requireEventFields(field, "targets", "duration_s", "one_way");
        JsonField oneWay = field.get("one_way");
        yield new Event.Partition(
            at,
            field.get("targets").readNonEmptyList(WorkloadParser::parseTarget),
            oneWay.isPresent() && oneWay.readBoolean(),
            duration.readAtLeast(0));
      }
      case "cut_link" -> {
        requireEventFields(field, "targets", "duration_s");
        yield new Event.CutLink(at, parseLink(field.get("targets")), duration.readAtLeast(0));
      }
      case "isolate_workers" -> {
        requireEventFields(field, "target", "duration_s");
        yield new Event.IsolateWorkers(
            at, parseTarget(field.get("target")), duration.readAtLeast(0));
      }
      case "slow_node" -> {
        requireEventFields(
            field, "target", "duration_s", "delay_ms", "sync_delay_ms", "cpu_fraction");
        yield new Event.SlowNode(
            at, parseTarget(field.get("target")), parseSlowdown(field), duration.readAtLeast(0));
      }
      case "upgrade_function" -> {
        requireEventFields(field, "facts");
        yield new Event.UpgradeFunction(at, field.get("facts").readChoice(factCounts.keySet()));
      }
      case "rollout_function" -> {
        requireEventFields(field, "facts");
        yield new Event.RolloutFunction(at, field.get("facts").readChoice(factCounts.keySet()));
      }
      case "restart_nodes" -> {
        requireEventFields(field, "build", "finalize");
        JsonField build = field.get("build");
        JsonField finalization = field.get("finalize");
        build.require(!build.isPresent() || build.readString().indexOf(0) < 0, "a path");
        yield new Event.RestartNodes(
            at,
            build.isPresent() ? Path.of(build.readString()) : null,
            finalization.isPresent() && finalization.readBoolean());
      }
      case "add_node" -> {
        requireEventFields(field);
        yield new Event.AddNode(at);
      }
      case "remove_node" -> {
        requireEventFields(field, "target");
        yield new Event.RemoveNode(at, parseTarget(field.get("target")));
      }
      case "stop_subscriber" -> {
        requireEventFields(field, "index", "duration_s");
        int index = field.get("index").readInt(0, MAX_PROCESS_COUNT);
        field
            .get("index")
            .require(
                index < subscriberCount, "an index below subscribers (" + subscriberCount + ")");
        yield new Event.StopSubscriber(at, index, duration.readAtLeast(0));
      }
      default -> throw field.get("type").createError("unknown event type " + type);
    };
  }

  private static void requireEventFields(JsonField event, String... names) {
    event.requireFields(
        ObjectArrays.concat(new String[] {"at_s", "every_s", "type"}, names, String.class));
  }

  private List<Integer> parseIndexes(JsonField event, String evidence) {
    int count = evidenceCounts.getOrDefault(evidence, 0);
    return event.get("indexes").readNonEmptyList(field -> field.readInt(0, count - 1)).stream()
        .distinct()
        .toList();
  }

  private static List<Target> parseLink(JsonField field) {
    List<Target> targets = field.readList(WorkloadParser::parseTarget);
    field.require(
        targets.size() == 2
            && (targets.getFirst().kind() == Target.Kind.RANDOM
                || !targets.getFirst().equals(targets.getLast())),
        "two different nodes");
    return targets;
  }

  private static Event.Slowdown parseSlowdown(JsonField event) {
    JsonField delay = event.get("delay_ms");
    JsonField syncDelay = event.get("sync_delay_ms");
    JsonField cpuFraction = event.get("cpu_fraction");
    event.require(
        delay.isPresent() || syncDelay.isPresent() || cpuFraction.isPresent(),
        "at least one of delay_ms, sync_delay_ms and cpu_fraction");
    return new Event.Slowdown(
        delay.readOptionalInt(0, MAX_DELAY_MILLIS, 0),
        syncDelay.readOptionalInt(0, MAX_DELAY_MILLIS, 0),
        cpuFraction.isPresent() ? cpuFraction.readFraction() : 1);
  }

  private static Target parseTarget(JsonField field) {
    if (field.node().isNumber()) {
      return new Target(Target.Kind.INDEX, field.readInt(0, MAX_PROCESS_COUNT));
    }
    String name = field.node().asText();
    field.require(
        name.equals("leader") || name.equals("random"), "a node index, \"leader\" or \"random\"");
    return new Target(Target.Kind.valueOf(name.toUpperCase(Locale.ROOT)), 0);
  }
}
