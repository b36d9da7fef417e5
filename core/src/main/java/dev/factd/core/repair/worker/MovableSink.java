package dev.factd.core.repair.worker;

import dev.factd.core.api.EncodedResponse;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.protocol.WorkResponse;

/**
 * Sends the responses of a worker's session to its newest stream. The lock ensures that no response
 * follows {@code is_moved} on an older one. Thread-safe.
 */
public final class MovableSink implements Session.Sink<WorkResponse> {
  private volatile Session.Sink<WorkResponse> target;

  MovableSink(Session.Sink<WorkResponse> target) {
    this.target = target;
  }

  public synchronized void moveTo(Session.Sink<WorkResponse> newTarget) {
    target.sendResponse(WorkResponse.newBuilder().setIsMoved(true).build());
    target = newTarget;
  }

  public boolean hasTarget(Session.Sink<WorkResponse> sink) {
    return target.equals(sink);
  }

  @Override
  public synchronized void sendResponse(WorkResponse response) {
    target.sendResponse(response);
  }

  @Override
  public synchronized void sendDeferrableResponse(WorkResponse response, long maxDelayNanos) {
    target.sendDeferrableResponse(response, maxDelayNanos);
  }

  @Override
  public synchronized void sendEncodedResponse(
      EncodedResponse<WorkResponse> response, long maxDelayNanos) {
    target.sendEncodedResponse(response, maxDelayNanos);
  }

  @Override
  public boolean hasCapacity() {
    return target.hasCapacity();
  }

  @Override
  public void fail(RequestException error) {
    target.fail(error);
  }
}
