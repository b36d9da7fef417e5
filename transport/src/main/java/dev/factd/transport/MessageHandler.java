package dev.factd.transport;

/** Receives the messages of one channel. */
@FunctionalInterface
public interface MessageHandler {
  /**
   * Runs on an I/O thread, concurrently for different connections, and must not block. It owns
   * {@code payload}. An exception closes the connection.
   */
  void onMessage(int senderId, byte[] payload);
}
