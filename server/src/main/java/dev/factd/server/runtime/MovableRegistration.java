package dev.factd.server.runtime;

import io.netty.channel.IoEvent;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import io.netty.util.concurrent.Future;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A socket's registration with the selector of one {@link LoopThread} after another. Runs on the
 * connection's loop.
 */
final class MovableRegistration implements IoRegistration {
  private final NioIoHandle handle;
  private final Runnable eventListener;
  private final NioIoHandle observingHandle = new ObservingHandle();
  private volatile @Nullable IoRegistration registration;
  private NioIoOps detachedOps = NioIoOps.NONE;

  /** {@code eventListener} runs before each event of {@code handle}. */
  MovableRegistration(NioIoHandle handle, Runnable eventListener) {
    this.handle = handle;
    this.eventListener = eventListener;
  }

  /**
   * Call it on {@code thread}.
   *
   * @return the cause of a failure, or null
   */
  @Nullable Throwable attachToThread(LoopThread thread) {
    Future<IoRegistration> result = thread.register(observingHandle);
    if (result.isSuccess()) {
      registration = result.getNow();
      submit(detachedOps);
    }
    return result.cause();
  }

  /** Call it on the present thread. Selectors are level-triggered, so no event is lost. */
  void detachFromThread() {
    SelectionKey key = attachment();
    detachedOps = NioIoOps.valueOf(key.interestOps());
    cancel();
  }

  void closeSocket() {
    try {
      handle.close();
    } catch (Exception e) {
      throw new IllegalStateException("cannot close " + handle.selectableChannel(), e);
    }
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares it.
  public <T> T attachment() {
    return getRegistration().attachment();
  }

  @Override
  public long submit(IoOps ops) {
    return getRegistration().submit(ops);
  }

  @Override
  public boolean isValid() {
    return getRegistration().isValid();
  }

  @Override
  public boolean cancel() {
    return getRegistration().cancel();
  }

  private IoRegistration getRegistration() {
    return Objects.requireNonNull(registration);
  }

  private final class ObservingHandle implements NioIoHandle {
    @Override
    public SelectableChannel selectableChannel() {
      return handle.selectableChannel();
    }

    @Override
    public void handle(IoRegistration currentRegistration, IoEvent event) {
      eventListener.run();
      handle.handle(MovableRegistration.this, event);
    }

    @Override
    public void close() {
      closeSocket();
    }
  }
}
