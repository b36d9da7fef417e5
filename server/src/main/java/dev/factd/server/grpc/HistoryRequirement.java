package dev.factd.server.grpc;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.Headers;
import dev.factd.protocol.HistoryPosition;
import io.grpc.Metadata;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request's {@link Headers#MIN_EPOCH} and {@link Headers#POSITION}, over gRPC or HTTP. */
public record HistoryRequirement(long minEpoch, HistoryPosition position) {
  private static final int MAX_QUOTED_LENGTH = 64;

  /** Throws a {@link RequestException} if a header is malformed. */
  public static HistoryRequirement parseHeaders(
      Function<Metadata.Key<String>, @Nullable String> headers) {
    HistoryPosition position = parsePosition(headers.apply(Headers.POSITION));
    return new HistoryRequirement(
        Math.max(position.epoch(), parseEpoch(headers.apply(Headers.MIN_EPOCH))), position);
  }

  private static HistoryPosition parsePosition(@Nullable String text) {
    if (text == null) {
      return HistoryPosition.START;
    }
    try {
      return HistoryPosition.parse(text);
    } catch (NumberFormatException _) {
      throw createHeaderError(Headers.POSITION, "the value from an earlier response", text);
    }
  }

  private static long parseEpoch(@Nullable String text) {
    if (text == null) {
      return 0;
    }
    Long epoch = Longs.tryParse(text);
    if (epoch == null || epoch < 0) {
      throw createHeaderError(Headers.MIN_EPOCH, "a recovery epoch in decimal", text);
    }
    return epoch;
  }

  private static RequestException createHeaderError(
      Metadata.Key<String> header, String expected, String text) {
    return new RequestException(
        ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
        "%s must be %s, got '%s'"
            .formatted(header.name(), expected, Ascii.truncate(text, MAX_QUOTED_LENGTH, "...")));
  }

  /** A false result may only mean that the node lags; see {@link #checkAfterBarrier}. */
  public boolean isSatisfiedBy(TermHistory history) {
    return history.epoch() >= minEpoch && history.continuesFrom(position);
  }

  /** Fails with a {@link RequestException} unless the history satisfies this after a barrier. */
  public CompletableFuture<Void> checkAfterBarrier(NodeApi node, Supplier<TermHistory> history) {
    return node.getEvidence(GetRequest.getDefaultInstance())
        .thenRun(
            () -> {
              TermHistory current = history.get();
              if (!isSatisfiedBy(current)) {
                throw new RequestException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE, describeMismatch(current));
              }
            });
  }

  private String describeMismatch(TermHistory history) {
    if (history.epoch() < minEpoch) {
      return "the node has recovery epoch "
          + history.epoch()
          + ", and the client has seen "
          + minEpoch
          + " or has it as its minimum: a recovery or restore has dropped the node";
    }
    return "the cluster's history lacks revision "
        + position.revision()
        + " as the client has seen it: the data directories were rolled back. Put the current"
        + " directories back, or accept the loss by starting every node once with --trust-disk";
  }
}
