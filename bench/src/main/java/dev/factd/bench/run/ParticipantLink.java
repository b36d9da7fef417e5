package dev.factd.bench.run;

import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.checker.CheckResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of the connection of a participant or an agent. Any thread may send; the
 * connection's receiver thread owns the clock offsets.
 */
final class ParticipantLink {
  /** The offset is the minimum over this many heartbeats, so it follows drift and clock steps. */
  private static final int OFFSET_WINDOW_SIZE = 40;

  interface MessageListener {
    void acceptMessage(Message message) throws IOException;
  }

  private final String name;
  private final Connection connection;
  private final Path historyDirectory;
  private final Queue<CompletableFuture<Long>> pendingRequests = new ConcurrentLinkedQueue<>();
  private final long[] recentOffsetNanos = new long[OFFSET_WINDOW_SIZE];
  private int heartbeatCount;
  private volatile boolean isClosed;
  private volatile Message.@Nullable PartitionAddress partitionAddress;
  private volatile @Nullable CheckResult partitionResult;

  ParticipantLink(String name, Connection connection, Path historyDirectory) {
    this.name = name;
    this.connection = connection;
    this.historyDirectory = historyDirectory;
    Arrays.fill(recentOffsetNanos, Long.MAX_VALUE);
  }

  /** The future completes with the count of the answer, or with 0 if the link is closed first. */
  synchronized CompletableFuture<Long> sendRequest(Message.Request request) throws IOException {
    if (isClosed) {
      return CompletableFuture.completedFuture(0L);
    }
    CompletableFuture<Long> answer = new CompletableFuture<>();
    pendingRequests.add(answer);
    connection.sendMessage(request);
    return answer;
  }

  /** Requires the answer to {@link Message.OpenPartition}. */
  Message.PartitionAddress getPartitionAddress() {
    return Objects.requireNonNull(partitionAddress);
  }

  /** Requires the answer to {@link Message.CheckPartition}. */
  CheckResult getPartitionResult() {
    return Objects.requireNonNull(partitionResult);
  }

  void offerHint(Message hint) {
    connection.offerHint(hint);
  }

  /** Tells the participant the clock offset, given a time at which it sent the last message. */
  void updateClockOffset(long sendNanos) throws IOException {
    recentOffsetNanos[heartbeatCount++ % OFFSET_WINDOW_SIZE] = System.nanoTime() - sendNanos;
    connection.sendMessage(
        new Message.ClockOffset(Arrays.stream(recentOffsetNanos).min().orElseThrow()));
  }

  /**
   * Returns after {@link #close}, and throws if the connection ends otherwise. {@code listener}
   * gets the messages that this class does not handle.
   */
  void receiveMessages(MessageListener listener) throws IOException {
    try {
      while (true) {
        switch (connection.receiveMessage()) {
          case Message.Done done -> completeRequest(done.count());
          case Message.Heartbeat heartbeat -> updateClockOffset(heartbeat.sendNanos());
          case Message.FileChunk chunk -> appendChunk(chunk);
          case Message.PartitionAddress address -> partitionAddress = address;
          case Message.PartitionResult verdict -> partitionResult = verdict.result();
          case Message other -> listener.acceptMessage(other);
        }
      }
    } catch (IOException e) {
      if (!isClosed) {
        throw e;
      }
    }
  }

  static IOException createUnexpectedMessageException(Message message) {
    return new IOException("unexpected message " + message.getClass().getSimpleName());
  }

  /** Has an agent kill its children and exit. */
  synchronized void finishAgent() throws IOException {
    if (!isClosed) {
      expectDisconnection();
      connection.sendMessage(new Message.Finish());
    }
  }

  /** Marks the end of the connection as expected, before the participant is killed. */
  synchronized void expectDisconnection() {
    isClosed = true;
    pendingRequests.forEach(answer -> answer.complete(0L));
  }

  void close() throws IOException {
    expectDisconnection();
    connection.close();
  }

  private void completeRequest(long count) throws IOException {
    CompletableFuture<Long> answer = pendingRequests.poll();
    if (answer == null) {
      throw new IOException("Done without a request");
    }
    answer.complete(count);
  }

  private void appendChunk(Message.FileChunk chunk) throws IOException {
    if (!chunk.extension().matches("[a-z]{1,16}")) {
      throw new IOException("invalid file extension " + chunk.extension());
    }
    Files.write(
        historyDirectory.resolve(name + "-" + chunk.fileIndex() + "." + chunk.extension()),
        chunk.content(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
