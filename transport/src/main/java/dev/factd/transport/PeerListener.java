package dev.factd.transport;

/** Observes outbound connections. All calls run on the barrier loop, and must not block. */
public interface PeerListener {
  /** All lanes to the peer are connected. */
  default void onPeerConnected(int nodeId) {}

  /** A lane to the peer has closed. Messages that were in flight may be lost. */
  default void onPeerDisconnected(int nodeId) {}

  /**
   * The peer's host refused a reconnection, so the peer's process has ended. Called at most once
   * after each {@link #onPeerDisconnected}.
   */
  default void onPeerRefused(int nodeId) {}

  /** The route table has ticked, so {@link PeerTransport#isSilent} may have new results. */
  default void onTick() {}
}
