package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;

/**
 * The messages and log entries that a cluster may use. A release that adds some takes the next
 * level, and uses them only once the layout has it. Until then, nodes of the previous release can
 * run beside it.
 */
public final class FeatureLevel {
  public static final int MAX_SUPPORTED = 0;

  private FeatureLevel() {}

  /** Throws if this node would have to skip messages or entries of the cluster. */
  public static void checkIsSupported(ClusterLayout layout) {
    if (layout.getFeatureLevel() > MAX_SUPPORTED) {
      throw new IllegalStateException(
          "the cluster has feature level %s, but this build supports at most %s; run a newer factd"
              .formatted(layout.getFeatureLevel(), MAX_SUPPORTED));
    }
  }
}
