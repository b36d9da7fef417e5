package dev.factd.core.inspect;

import dev.factd.core.log.LeaderTerm;
import dev.factd.core.root.Deployment;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RolloutEffects;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutQuery;
import dev.factd.protocol.ShardMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link RolloutCensus} of each unfinished rollout. Runs on the shard loop. */
public final class FollowedRollouts {
  /** {@code acceptedVersion} is null until the root log has one for this shard. */
  private record Entry(long startRevision, @Nullable Long acceptedVersion, RolloutCensus census) {}

  private final LeaderTerm term;
  private final RepairView repairs;
  private final Map<String, Entry> entries = new HashMap<>();

  public FollowedRollouts(LeaderTerm term, RepairView repairs) {
    this.term = term;
    this.repairs = repairs;
  }

  /** Returns {@code progress} with the rollout's effects, if they are requested and known. */
  public RolloutProgress addEffects(RolloutQuery query, ShardMap map, RolloutProgress progress) {
    String function = query.getFunction();
    Deployment deployment = getDeployment(function);
    if (query.getStartRevision() == 0
        || query.getStartRevision() != deployment.getRolloutRevision()) {
      return progress;
    }
    Long acceptedVersion = findAcceptedVersion(query, map);
    Entry entry = entries.get(function);
    if (entry == null
        || entry.startRevision != query.getStartRevision()
        || !Objects.equals(entry.acceptedVersion, acceptedVersion)) {
      entries.keySet().removeIf(name -> getDeployment(name).getRolloutRevision() == 0);
      long version =
          acceptedVersion != null ? acceptedVersion : term.store().getOutbox().getLastVersion();
      RolloutCensus census = new RolloutCensus(term, repairs, function, version);
      entry = new Entry(query.getStartRevision(), acceptedVersion, census);
      entries.put(function, entry);
    }
    RolloutEffects effects = entry.census.pollEffects(deployment, query.getIsAtTarget());
    return effects == null ? progress : progress.toBuilder().setEffects(effects).build();
  }

  private Deployment getDeployment(String function) {
    return term.evidence().getDeployment(KeyHash.of(KeyHash.FUNCTION, function), function);
  }

  /** The versions of a shard that was split off later continue those of its parent. */
  private @Nullable Long findAcceptedVersion(RolloutQuery query, ShardMap map) {
    int shard = term.shard();
    while (shard >= map.foundingCount() && !query.containsAcceptedVersions(shard)) {
      shard = map.getParent(shard);
    }
    return query.getAcceptedVersionsMap().get(shard);
  }
}
