package dev.factd.core.node;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.wire.ClusterLayout;

/**
 * Tracks whether the root group has admitted this node's data directory. A new directory gets its
 * first layout from one node, which may have missed the removal of this node id. It is admitted
 * once its root replica has caught up, or by a recovery flag. Runs on the node loop.
 */
final class DirectoryAdmission {
  private final boolean hasRecoveryFlag;
  private boolean isPending;

  DirectoryAdmission(NodeConfig config, ClusterLayout savedLayout) {
    hasRecoveryFlag = config.isDiskTrusted() || !config.survivorIds().isEmpty();
    isPending = savedLayout.getAwaitsAdmission() && !hasRecoveryFlag;
  }

  void require() {
    isPending = !hasRecoveryFlag;
  }

  void complete() {
    isPending = false;
  }

  boolean isPending() {
    return isPending;
  }

  /** Returns the local copy of {@code layout}. It is saved, so that a restart admits nothing. */
  ClusterLayout markLayout(ClusterLayout layout) {
    return isPending ? layout.toBuilder().setAwaitsAdmission(true).build() : layout;
  }
}
