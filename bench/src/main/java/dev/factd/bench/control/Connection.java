package dev.factd.bench.control;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.net.HostAndPort;
import dev.factd.checker.CheckResult;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Length-prefixed CBOR {@link Message}s over TCP. Any thread may send; one thread receives. Hints
 * are sent by the connection's own thread.
 */
public final class Connection implements AutoCloseable {
  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int MAX_QUEUED_HINT_COUNT = 1024;
  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(200);
  private static final CBORMapper MAPPER =
      CBORMapper.builder()
          .registerSubtypes(Message.class.getPermittedSubclasses())
          .registerSubtypes(Message.Request.class.getPermittedSubclasses())
          // CheckResult.isConverged is no record component.
          .withConfigOverride(
              CheckResult.class,
              override ->
                  override.setIgnorals(
                      JsonIgnoreProperties.Value.forIgnoredProperties("converged")))
          .build();

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;
  private final BlockingQueue<Message> hints = new ArrayBlockingQueue<>(MAX_QUEUED_HINT_COUNT);
  private final Thread hintSender;

  public Connection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    hintSender = Thread.ofPlatform().daemon().name("bench-hints").start(this::sendHints);
  }

  /** Waits up to 5 minutes for the coordinator to listen. */
  public static Connection connectWithRetries(HostAndPort coordinator)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (true) {
      try {
        return new Connection(new Socket(coordinator.getHost(), coordinator.getPort()));
      } catch (ConnectException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("Cannot connect to the coordinator at " + coordinator, e);
        }
        Thread.sleep(CONNECT_INTERVAL);
      }
    }
  }

  public InetAddress getLocalAddress() {
    return socket.getLocalAddress();
  }

  /** Sends a request and receives its answer, on a connection that has no receiver thread. */
  public synchronized <T extends Message> T exchangeMessages(Message request, Class<T> answerType)
      throws IOException {
    sendMessage(request);
    return answerType.cast(receiveMessage());
  }

  public void sendMessage(Message message) throws IOException {
    byte[] encoding = MAPPER.writerFor(Message.class).writeValueAsBytes(message);
    synchronized (output) {
      output.writeInt(encoding.length);
      output.write(encoding);
      output.flush();
    }
  }

  /** Queues a message whose loss is harmless. Never blocks: a full queue drops the message. */
  public void offerHint(Message message) {
    var _ = hints.offer(message);
  }

  public Message receiveMessage() throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException(
          "Control message length " + length + " is outside 0 to " + MAX_MESSAGE_BYTES);
    }
    byte[] encoding = new byte[length];
    input.readFully(encoding);
    return MAPPER.readValue(encoding, Message.class);
  }

  @Override
  public void close() throws IOException {
    hintSender.interrupt();
    socket.close();
  }

  private void sendHints() {
    try {
      while (true) {
        sendMessage(hints.take());
      }
    } catch (IOException | InterruptedException _) {
      // The connection is closed, which the receiving thread reports.
    }
  }
}
