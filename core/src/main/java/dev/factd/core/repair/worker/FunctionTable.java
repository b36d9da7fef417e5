package dev.factd.core.repair.worker;

import dev.factd.core.root.Deployment;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Limits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The functions that have a stale fact or a worker at a shard leader, with their versions. */
public final class FunctionTable {
  private static final long UNUSED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EvidenceTable evidence;
  private long checkedNanos;

  // By name: a worker of another function with the same hash must not get a fact. No list is empty.
  private final Map<String, List<FunctionState>> versionsByName = new LinkedHashMap<>();

  FunctionTable(EvidenceTable evidence, long now) {
    checkedNanos = now;
    this.evidence = evidence;
  }

  /** Returns the versions of each function. */
  public Collection<List<FunctionState>> getAll() {
    return versionsByName.values();
  }

  /** Returns the known versions of a function, which may be none. */
  public List<FunctionState> getVersions(String name) {
    return versionsByName.getOrDefault(name, List.of());
  }

  public FunctionState getFunction(String name, int version) {
    List<FunctionState> versions = versionsByName.computeIfAbsent(name, _ -> new ArrayList<>(1));
    for (int index = 0; index < versions.size(); index++) {
      if (versions.get(index).getVersion() == version) {
        return versions.get(index);
      }
    }
    versions.add(new FunctionState(name, version));
    return versions.getLast();
  }

  /** Returns the version of the function {@code name} that a fact now requires. */
  public FunctionState selectFunction(String name, long factHash) {
    List<FunctionState> versions = versionsByName.get(name);
    if (versions != null) {
      return selectFunction(versions.getFirst(), factHash);
    }
    Deployment deployment = evidence.getDeployment(KeyHash.of(KeyHash.FUNCTION, name), name);
    return getFunction(name, deployment.getVersion(FunctionBuckets.getBucket(factHash)));
  }

  /** Returns the version of {@code function} that a fact now requires. */
  public FunctionState selectFunction(FunctionState function, long factHash) {
    int version = function.getDeployment(evidence).getVersion(FunctionBuckets.getBucket(factHash));
    return version == function.getVersion() ? function : getFunction(function.getName(), version);
  }

  /** Whether the limit leaves capacity for those of {@code names} that are new. */
  public boolean hasCapacityForFunctions(List<String> names) {
    long newCount = names.stream().filter(name -> !versionsByName.containsKey(name)).count();
    return newCount == 0 || versionsByName.size() + newCount <= Limits.MAX_FUNCTION_COUNT;
  }

  /** Returns the versions that no fact requires any more. */
  public List<FunctionState> listReplacedVersions() {
    return versionsByName.values().stream().flatMap(List::stream).filter(this::isReplaced).toList();
  }

  /** Forgets the functions that nothing has used for 5 to 10 s, or near the limit, at once. */
  void removeUnusedFunctions(long now) {
    boolean isNearLimit = versionsByName.size() > Limits.MAX_FUNCTION_COUNT / 2;
    if (!isNearLimit && now - checkedNanos < UNUSED_TIMEOUT_NANOS) {
      return;
    }
    checkedNanos = now;
    for (List<FunctionState> versions : versionsByName.values()) {
      versions.removeIf(
          function -> {
            boolean isRemoved = function.isUnused() && (isNearLimit || !function.wasUsed);
            function.wasUsed = !function.isUnused();
            return isRemoved;
          });
    }
    versionsByName.values().removeIf(List::isEmpty);
  }

  /** Whether no fact requires this version any more. */
  public boolean isReplaced(FunctionState function) {
    Deployment deployment = function.getDeployment(evidence);
    return function.getVersion() != deployment.getBaseVersion()
        && function.getVersion() != deployment.getNextVersion();
  }
}
