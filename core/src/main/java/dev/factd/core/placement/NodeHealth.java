package dev.factd.core.placement;

/** A node's state, as its heartbeats show it. */
public enum NodeHealth {
  /** It has caught up, and may receive replicas. */
  READY,
  /** It is starting or catching up, or has been silent only briefly. */
  UNREADY,
  /**
   * It is stopping or has been silent for seconds, so it is demoted, and a move to it is abandoned.
   */
  UNREACHABLE,
  /** It has been silent for the dead node timeout, so its replicas are rebuilt elsewhere. */
  DEAD;

  public boolean isSilent() {
    return this == UNREACHABLE || this == DEAD;
  }
}
