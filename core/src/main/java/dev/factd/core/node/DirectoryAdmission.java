package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.wire.ClusterLayout;

/**
 * Tracks whether the root group has admitted this node's data directory. A new directory gets its
 * first layout from one node, which may have missed the removal of this node id. It is admitted
 * once its root replica has caught up, or by a recovery flag. Runs on the node loop.
 */
final class DirectoryAdmission {
  private final boolean isExempt;
  private boolean isPending;

  DirectoryAdmission(NodeConfig config, Environment environment) {
    ClusterLayout savedLayout = environment.getSavedLayout();
    // A directory that has lost only its layout files is not new: its log shows every recovery and
    // change of voters that it knew of, as the log of any restarted node does.
    isExempt =
        config.isDiskTrusted()
            || !config.survivorIds().isEmpty()
            || (savedLayout.getGeneration() == 0 && environment.hasRootLog());
    isPending = savedLayout.getAwaitsAdmission() && !isExempt;
  }

  /** Returns whether the directory needs no admission, and so may take any member's layout. */
  boolean isExempt() {
    return isExempt;
  }

  void require() {
    isPending = !isExempt;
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
