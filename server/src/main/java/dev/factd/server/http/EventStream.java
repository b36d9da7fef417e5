package dev.factd.server.http;

import java.io.IOException;
import java.io.Writer;
import java.util.function.Supplier;

/**
 * Writes server-sent events. The headers go out with the first write, so that an earlier failure
 * still gets its own status code. Writes block while the client does not read. Thread-safe.
 */
final class EventStream {
  private final HttpExchange exchange;
  private boolean isStarted;
  private String sentId = "";

  EventStream(HttpExchange exchange) {
    this.exchange = exchange;
  }

  synchronized void sendEvent(String type, Object data) throws IOException {
    Writer event = new ChunkWriter((text, _) -> writeText(text));
    ProtoJson.writeJson(data, event.append("event: " + type + "\ndata: "));
    event.append("\n\n").close();
  }

  /** Sets the id that the client sends as Last-Event-ID when it reconnects. */
  synchronized void sendId(Supplier<String> idSupplier) throws IOException {
    // Reading it with the lock keeps an older id from following a newer one.
    String id = idSupplier.get();
    if (!id.equals(sentId)) {
      sentId = id;
      writeText("id: " + sentId + "\n\n");
    }
  }

  /** A write is the only way to learn that the client has disconnected. */
  void sendHeartbeat() throws IOException {
    writeText(":\n");
  }

  synchronized void sendError(HttpException error) throws IOException {
    if (!isStarted) {
      throw error;
    }
    sendEvent("error", error.toObject());
  }

  private synchronized void writeText(String text) throws IOException {
    if (!isStarted) {
      isStarted = true;
      exchange.startEventStream();
    }
    exchange.sendChunk(text);
  }
}
