package dev.factd.bench.calls;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The measured costs of this machine's primitives, from which a call's floor is computed. */
record Floors(double roundTripNanos, double syncNanos, double nanosPerByte, double jvmStartNanos) {
  /** One cache miss. */
  private static final double NANOS_PER_KEY = 100;

  private static final int REPLICA_COUNT = 3;
  private static final int STREAM_BYTES = 4 << 20;

  /** The least work that a call needs. Each key costs a cache miss, and each byte a transfer. */
  record Work(int roundTripCount, int syncCount, long keyCount, long byteCount) {
    /** One round trip to a node. */
    static Work ofRequest() {
      return new Work(1, 0, 0, 0);
    }

    /** A request and a barrier. */
    static Work ofRead(long keyCount, long bytesPerKey) {
      return new Work(2, 0, keyCount, keyCount * bytesPerKey);
    }

    /** A request and a log entry, whose bytes reach every replica. */
    static Work ofWrite(long keyCount, long bytesPerKey) {
      return new Work(2, 1, keyCount, REPLICA_COUNT * keyCount * bytesPerKey);
    }

    Work add(Work other) {
      return new Work(
          roundTripCount + other.roundTripCount,
          syncCount + other.syncCount,
          keyCount + other.keyCount,
          byteCount + other.byteCount);
    }
  }

  static Floors measure(Path directory) throws Exception {
    List<String> java =
        List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-version");
    return new Floors(
        measureExchange(1),
        measureSync(directory.resolve("sync")),
        measureExchange(STREAM_BYTES) / STREAM_BYTES,
        Timer.measureMedianNanos(_ -> CommandCalls.runProgram(java)));
  }

  double computeNanos(Work work) {
    return work.roundTripCount * roundTripNanos
        + work.syncCount * syncNanos
        + work.keyCount * NANOS_PER_KEY
        + work.byteCount * nanosPerByte;
  }

  private static double measureSync(Path file) throws Exception {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      return Timer.measureMedianNanos(
          _ -> {
            channel.write(ByteBuffer.allocate(1), 0);
            channel.force(false);
          });
    }
  }

  /** Times {@code byteCount} bytes and a one-byte answer, over loopback TCP. */
  private static double measureExchange(int byteCount) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      client.setTcpNoDelay(true);
      Thread.ofPlatform().daemon().start(() -> answerRequests(server, byteCount));
      byte[] request = new byte[byteCount];
      return Timer.measureMedianNanos(
          _ -> {
            client.getOutputStream().write(request);
            client.getInputStream().skipNBytes(1);
          });
    }
  }

  private static void answerRequests(Socket socket, int byteCount) {
    byte[] request = new byte[byteCount];
    try (InputStream input = socket.getInputStream()) {
      while (input.readNBytes(request, 0, byteCount) == byteCount) {
        socket.getOutputStream().write(0);
      }
    } catch (IOException _) {
      // The measurement has closed the socket.
    }
  }
}
