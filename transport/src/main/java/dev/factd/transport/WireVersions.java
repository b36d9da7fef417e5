package dev.factd.transport;

import java.net.ProtocolException;

/**
 * The versions of the framing and of all messages that a release can exchange. Two nodes connect if
 * their ranges overlap, so a node may send what {@code oldest} lacks only once every member has it.
 *
 * @param oldest 0 in the releases up to 0.5.0, which support only {@code newest}
 */
record WireVersions(int oldest, int newest) {
  static final WireVersions SUPPORTED = new WireVersions(4, 4);

  void checkOverlap(WireVersions peer) throws ProtocolException {
    if (peer.newest < oldest || peer.oldest > newest) {
      throw new ProtocolException(
          "the peer has wire format version " + peer + ", expected " + this);
    }
  }

  @Override
  public String toString() {
    return oldest == 0 || oldest == newest ? String.valueOf(newest) : oldest + " to " + newest;
  }
}
