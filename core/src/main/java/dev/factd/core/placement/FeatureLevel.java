package dev.factd.core.placement;

import dev.factd.core.api.RequestException;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.ErrorCode;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The messages and log entries that a cluster may use. A release that adds some takes the next
 * level, and uses them only once the layout has it. Until then, nodes of the previous release can
 * run beside it.
 */
public final class FeatureLevel {
  public static final int MAX_SUPPORTED = 1;

  /** Stops a node that would have to skip messages or entries of its cluster. */
  public static final class OutdatedBuildException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private OutdatedBuildException(int level, int maxLevel) {
      super(
          "the cluster has feature level %s, but this build supports at most %s; run a newer factd"
              .formatted(level, maxLevel));
    }
  }

  private FeatureLevel() {}

  /**
   * Refuses a raise to {@code level} that would stop a node. A node that goes back to an older
   * build after this check stops too, so no promise depends on it.
   *
   * @param maxLevelFunction returns the highest level that a node supports, or 0 if it is silent
   */
  public static void checkCanRaise(
      ClusterLayout layout, int level, IntUnaryOperator maxLevelFunction) {
    if (Integer.compareUnsigned(level, layout.getFeatureLevel()) <= 0) {
      return;
    }
    List<Integer> olderIds =
        Layouts.listNodeIds(layout).stream()
            .filter(id -> Integer.compareUnsigned(maxLevelFunction.applyAsInt(id), level) < 0)
            .toList();
    if (!olderIds.isEmpty()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "the nodes %s are down, or their release lacks feature level %s; start, upgrade or remove them"
              .formatted(olderIds, Integer.toUnsignedString(level)));
    }
  }

  /** A node checks each layout before it applies the next root entry. */
  public static void checkIsSupported(ClusterLayout layout, int maxLevel) {
    if (layout.getFeatureLevel() > maxLevel) {
      throw new OutdatedBuildException(layout.getFeatureLevel(), maxLevel);
    }
  }
}
