package dev.factd.transport;

import java.net.ProtocolException;

/** Receives the frames that follow a handshake, on the loops of their connections. */
interface FrameReceiver {
  /** {@code hello} is the peer's part of the handshake. An exception closes the connection. */
  void receiveFrame(Hello hello, Frame frame) throws ProtocolException;
}
