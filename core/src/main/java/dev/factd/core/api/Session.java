package dev.factd.core.api;

/** The inbound half of a client's stream. Calls come from one thread at a time. */
public interface Session<T> {
  void receiveRequest(T request);

  /** The stream has ended, for any reason. Repeated calls do nothing. */
  void close();

  /** The outbound half. Any thread may call it, concurrently too, and it must not block. */
  interface Sink<R> {
    void sendResponse(R response);

    /** Sends {@code response} with the next one, or else after about {@code maxDelayNanos}. */
    default void sendDeferrableResponse(R response, long maxDelayNanos) {
      sendResponse(response);
    }

    /** Like {@link #sendDeferrableResponse}. */
    default void sendEncodedResponse(EncodedResponse<R> response, long maxDelayNanos) {
      sendDeferrableResponse(response.decode(), maxDelayNanos);
    }

    /**
     * Whether the client has read nearly all responses. Leases, inputs and notices are sent only
     * while this is true, so the shards of a node share one limit for each stream.
     */
    default boolean hasCapacity() {
      return true;
    }

    /** Ends the stream with an error. */
    void fail(RequestException error);
  }
}
