package dev.factd.core.health;

import dev.factd.core.api.EncodedResponse;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Counts the workers that reach this node. An idle worker may be silent, so an open stream counts
 * unless a lease on it has had no response. Thread-safe.
 */
public final class WorkerReachability {
  /** Five times the interval at which a worker with a lease sends a message. */
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final LongSupplier clock;
  private final Set<MonitoredSink> sinks = ConcurrentHashMap.newKeySet();

  public WorkerReachability(LongSupplier clock) {
    this.clock = clock;
  }

  public int countReachableWorkers() {
    long now = clock.getAsLong();
    return (int) sinks.stream().filter(sink -> !sink.isResponseOverdue(now)).count();
  }

  /** Opens a worker's stream with {@code opener}, and observes both of its directions. */
  public Session<WorkRequest> monitorStream(
      Session.Sink<WorkResponse> sink,
      Function<Session.Sink<WorkResponse>, Session<WorkRequest>> opener) {
    MonitoredSink monitored = new MonitoredSink(sink);
    Session<WorkRequest> session = opener.apply(monitored);
    sinks.add(monitored);
    return new Session<>() {
      @Override
      public void receiveRequest(WorkRequest request) {
        monitored.isAwaitingResponse = false;
        session.receiveRequest(request);
      }

      @Override
      public void close() {
        sinks.remove(monitored);
        session.close();
      }
    };
  }

  private final class MonitoredSink implements Session.Sink<WorkResponse> {
    private final Session.Sink<WorkResponse> delegate;
    private volatile long leaseSentNanos;
    private volatile boolean isAwaitingResponse;

    MonitoredSink(Session.Sink<WorkResponse> delegate) {
      this.delegate = delegate;
    }

    boolean isResponseOverdue(long now) {
      return isAwaitingResponse && now - leaseSentNanos > RESPONSE_TIMEOUT_NANOS;
    }

    @Override
    public void sendResponse(WorkResponse response) {
      delegate.sendResponse(response);
    }

    @Override
    public void sendDeferrableResponse(WorkResponse response, long maxDelayNanos) {
      delegate.sendDeferrableResponse(response, maxDelayNanos);
    }

    @Override
    public void sendEncodedResponse(EncodedResponse<WorkResponse> response, long maxDelayNanos) {
      if (response.getFieldNumber() == WorkResponse.LEASES_FIELD_NUMBER && !isAwaitingResponse) {
        leaseSentNanos = clock.getAsLong();
        isAwaitingResponse = true;
      }
      delegate.sendEncodedResponse(response, maxDelayNanos);
    }

    @Override
    public boolean hasCapacity() {
      return delegate.hasCapacity();
    }

    @Override
    public void fail(RequestException error) {
      sinks.remove(this);
      delegate.fail(error);
    }
  }
}
