package dev.factd.protocol;

import com.google.protobuf.MessageLite;

/** Reads and writes the field {@code position}, which the responses of all streams have. */
public final class StreamPositions {
  private StreamPositions() {}

  /** The response to a probe must stay empty. */
  public static boolean acceptsPosition(Object response) {
    return response instanceof MessageLite message && message.getSerializedSize() > 0;
  }

  /** Returns {@code response} itself if its type has no such field. */
  @SuppressWarnings("unchecked") // A message's builder builds messages of the same type.
  public static <R> R withPosition(R response, HistoryPosition position) {
    if (response instanceof LookupResponse lookups) {
      return (R) lookups.toBuilder().setPosition(position.toString()).build();
    } else if (response instanceof WriteResponses writes) {
      return (R) writes.toBuilder().setPosition(position.toString()).build();
    } else if (response instanceof WorkResponse work) {
      return (R) work.toBuilder().setPosition(position.toString()).build();
    } else if (response instanceof ConsumeResponse notices) {
      return (R) notices.toBuilder().setPosition(position.toString()).build();
    }
    return response;
  }

  /** Returns the empty string if {@code response} has no position. */
  public static String getPosition(Object response) {
    if (response instanceof LookupResponse lookups) {
      return lookups.getPosition();
    } else if (response instanceof WriteResponses writes) {
      return writes.getPosition();
    } else if (response instanceof WorkResponse work) {
      return work.getPosition();
    } else if (response instanceof ConsumeResponse notices) {
      return notices.getPosition();
    }
    return "";
  }
}
