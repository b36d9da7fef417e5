package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One streaming method of a {@link FakeCluster}. It queues requests, or passes them to a handler.
 */
public final class FakeEndpoint<Q, R> {
  /** A request and the stream that carried it. */
  public record Exchange<Q, R>(int nodeId, Q request, StreamObserver<R> responses) {
    public void respond(R response) {
      synchronized (responses) {
        responses.onNext(response);
      }
    }

    public void failStream(Status status) {
      synchronized (responses) {
        responses.onError(status.asException());
      }
    }
  }

  private final BlockingQueue<Exchange<Q, R>> exchanges = new LinkedBlockingQueue<>();
  private volatile Consumer<Exchange<Q, R>> handler = exchanges::add;

  public void setHandler(Consumer<Exchange<Q, R>> handler) {
    this.handler = handler;
  }

  public Exchange<Q, R> takeExchange() throws InterruptedException {
    return takeExchange(exchange -> true);
  }

  /** Returns the next request that matches, and discards those before it. */
  public Exchange<Q, R> takeExchange(Predicate<Exchange<Q, R>> filter) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (true) {
      Exchange<Q, R> exchange =
          exchanges.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      assertThat(exchange).as("the expected request").isNotNull();
      if (filter.test(exchange)) {
        return exchange;
      }
    }
  }

  StreamObserver<Q> openStream(int nodeId, StreamObserver<R> responses) {
    return openStream(nodeId, responses, request -> false, () -> null);
  }

  /** {@code probeResponder} returns the response to a probe, or null for none. */
  StreamObserver<Q> openStream(
      int nodeId, StreamObserver<R> responses, Predicate<Q> isProbe, Supplier<R> probeResponder) {
    // With a cancellation handler, a response to a cancelled stream is ignored and does not throw.
    ((ServerCallStreamObserver<R>) responses).setOnCancelHandler(() -> {});
    return new StreamObserver<>() {
      @Override
      public void onNext(Q request) {
        Exchange<Q, R> exchange = new Exchange<>(nodeId, request, responses);
        if (!isProbe.test(request)) {
          handler.accept(exchange);
        } else {
          Optional.ofNullable(probeResponder.get()).ifPresent(exchange::respond);
        }
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {
        synchronized (responses) {
          responses.onCompleted();
        }
      }
    };
  }
}
