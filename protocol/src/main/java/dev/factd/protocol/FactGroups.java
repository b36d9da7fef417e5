package dev.factd.protocol;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds up {@link FactGroup}s, as of the pages of one listing. One thread uses an instance. */
public final class FactGroups {
  private static final int MAX_CAUSE_COUNT = 100;
  private static final String OTHER_CAUSES = "other causes";

  private record GroupKey(
      String function,
      FactStatus status,
      RepairState state,
      String cause,
      boolean isDependenceUnknown) {}

  private final Map<GroupKey, FactGroup.Builder> groups = new LinkedHashMap<>();

  public void addGroup(FactGroup group) {
    GroupKey key =
        new GroupKey(
            group.getFunction(),
            group.getStatus(),
            group.getRepairState(),
            group.getCause(),
            group.getIsDependenceUnknown());
    if (groups.size() >= MAX_CAUSE_COUNT && !key.cause().isEmpty() && !groups.containsKey(key)) {
      key =
          new GroupKey(
              key.function(), key.status(), key.state(), OTHER_CAUSES, key.isDependenceUnknown());
    }
    FactGroup.Builder sum =
        groups.computeIfAbsent(key, added -> group.toBuilder().setCause(added.cause()).setCount(0));
    sum.setCount(sum.getCount() + group.getCount());
  }

  /** Returns the groups, largest first. */
  public List<FactGroup> getGroups() {
    return groups.values().stream()
        .map(FactGroup.Builder::build)
        .sorted(Comparator.comparingLong(FactGroup::getCount).reversed())
        .toList();
  }
}
