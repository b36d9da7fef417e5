package dev.factd.server.grpc;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.admission.Admission;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.worker.WorkRequests;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WriteRequests;
import io.grpc.KnownLength;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the requests of one type, without their unknown fields. It first reserves the heap that a
 * request will take, which can be 64 times its size. Thread-safe.
 */
final class RequestDecoder {
  /** The heap that the requests which are being decoded may take, alone or together. */
  static final long MAX_DECODED_BYTES =
      HeapBudgets.computeMaxRequestBytes(Runtime.getRuntime().maxMemory());

  /** A smaller request takes at most 2 MiB, and its elements are not counted. */
  private static final int MIN_COUNTED_BYTES = 32 << 10;

  /** The parser allocates a buffer of this size for each stream. */
  private static final int STREAM_BUFFER_BYTES = 4096;

  /** Each result of such a request keeps all its bytes in memory. */
  private static final int MAX_FLAT_WORK_REQUEST_BYTES = 128 << 10;

  /**
   * Stands for a request that was not decoded. It ends its call with {@code status}, unless it has
   * a {@code substitute} that the service can answer.
   */
  record Refusal(Status status, @Nullable Message substitute) {}

  private final Message prototype;
  private final MessageDecoder<?> decoder;
  private final ElementCounter counter;
  private final Admission budget;

  /** {@code budget} comes from {@link #createBudget}, and is shared by the decoders of a port. */
  RequestDecoder(Message prototype, Admission budget) {
    this.prototype = prototype;
    this.budget = budget;
    decoder = new MessageDecoder<>(prototype.getParserForType());
    counter = new ElementCounter(prototype.getDescriptorForType());
  }

  static Admission createBudget() {
    return new Admission("bytes of large requests", MAX_DECODED_BYTES);
  }

  /** Returns the request or a {@link Refusal}. Call it in the context of the request's call. */
  Object decodeRequest(InputStream stream) {
    try {
      if (!(stream instanceof KnownLength && stream.markSupported())) {
        return decodeCompressed(stream);
      }
      return decodeMarkable(stream, stream.available());
    } catch (IOException e) {
      return new Refusal(
          Status.INVALID_ARGUMENT.withDescription("malformed request: " + e.getMessage()), null);
    } catch (RequestException e) {
      return new Refusal(Errors.toStatus(e), null);
    }
  }

  /** The size is unknown until the end, and each further chunk needs a reservation. */
  private Object decodeCompressed(InputStream stream) throws IOException {
    ByteString bytes = UnsafeByteOperations.unsafeWrap(stream.readNBytes(MIN_COUNTED_BYTES));
    long reservedBytes = 0;
    try {
      for (byte[] chunk = stream.readNBytes(MIN_COUNTED_BYTES);
          chunk.length > 0;
          chunk = stream.readNBytes(MIN_COUNTED_BYTES)) {
        bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(chunk));
        checkSize(bytes.size());
        reserveBytes(chunk.length, bytes.size());
        reservedBytes += chunk.length;
      }
      return decodeMarkable(bytes.newInput(), bytes.size());
    } finally {
      budget.release(reservedBytes);
    }
  }

  private Object decodeMarkable(InputStream stream, int length) throws IOException {
    if (length < MIN_COUNTED_BYTES) {
      return parseRequest(stream, length);
    }
    checkSize(length);
    stream.mark(length);
    long decodedBytes;
    try {
      decodedBytes = length + counter.estimateElementBytes(CodedInputStream.newInstance(stream));
      // The results of an earlier message may still wait for their validation.
      reserveBytes(
          decodedBytes, prototype instanceof WorkRequest ? 2 * decodedBytes : decodedBytes);
    } catch (RequestException refusal) {
      if (!(prototype instanceof WriteRequests)) {
        throw refusal;
      }
      return new Refusal(Errors.toStatus(refusal), RefusedWrites.refuseWrites(stream, refusal));
    }
    try {
      stream.reset();
      return parseRequest(stream, length);
    } finally {
      UploadLimiter.runAfterUpload(() -> budget.release(decodedBytes));
    }
  }

  private void checkSize(int length) {
    if (prototype instanceof LookupRequest) {
      Requests.checkLimit("the request size in bytes", length, Limits.MAX_LOOKUP_BYTES);
    } else if (!(prototype instanceof WriteRequests || prototype instanceof WorkRequest)) {
      checkRequestSize(length);
    }
  }

  /** Refuses a size far past the limit. The node checks the exact one, without some fields. */
  static void checkRequestSize(int length) {
    if (length > 4 * Limits.MAX_REQUEST_BYTES) {
      Requests.checkLimit("the request size in bytes", length, Limits.MAX_REQUEST_BYTES);
    }
  }

  /** {@code totalBytes} is what the request is known to need, including {@code addedBytes}. */
  private void reserveBytes(long addedBytes, long totalBytes) {
    if (totalBytes > MAX_DECODED_BYTES) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the decoded request needs at least %s bytes, but the node's heap allows %s; send smaller requests"
              .formatted(totalBytes, MAX_DECODED_BYTES));
    }
    budget.acquire(addedBytes);
  }

  private Message parseRequest(InputStream stream, int length) throws IOException {
    if (prototype instanceof WorkRequest && length < MAX_FLAT_WORK_REQUEST_BYTES) {
      return WorkRequests.decode(readBytes(stream, length));
    }
    return length < STREAM_BUFFER_BYTES
        ? decoder.decodeRequest(readBytes(stream, length))
        : decoder.decodeRequest(stream);
  }

  private static byte[] readBytes(InputStream stream, int length) throws IOException {
    byte[] bytes = new byte[length];
    ByteStreams.readFully(stream, bytes);
    return bytes;
  }
}
