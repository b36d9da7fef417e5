package dev.factd.protocol;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the NIO channels of one event loop. It signals the selector only while that blocks. Netty's
 * own handler also signals a running loop, and repeats each signal, which costs three more system
 * calls. See journal/fleet.md. Not a public API.
 */
public class SelectorHandler implements IoHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SelectorHandler.class);

  private final Selector selector;
  private final Queue<SelectionKey> readyKeys = new ArrayDeque<>();
  private final Consumer<SelectionKey> readyKeyCollector = readyKeys::add;
  private final AtomicBoolean isWaiting = new AtomicBoolean();

  public SelectorHandler() {
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open a selector", e);
    }
  }

  @Override
  public final int run(IoHandlerContext context) {
    try {
      selectKeys(context);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot poll a selector", e);
    }
    int keyCount = readyKeys.size();
    if (keyCount > 0) {
      long startNanos = System.nanoTime();
      while (!readyKeys.isEmpty()) {
        ((Registration) readyKeys.remove().attachment()).handleEvents();
      }
      context.reportActiveIoTime(System.nanoTime() - startNanos);
    }
    return keyCount;
  }

  private void selectKeys(IoHandlerContext context) throws IOException {
    // A task that is queued after this write signals the selector.
    isWaiting.set(true);
    if (context.canBlock()) {
      // A callback may have set the interrupt flag, with which no select blocks.
      boolean unused = Thread.interrupted();
      long delayNanos = context.delayNanos(System.nanoTime());
      waitForEvents(TimeUnit.NANOSECONDS.toMillis(Math.max(0, delayNanos - 1)) + 1);
    } else {
      isWaiting.set(false);
      selector.selectNow(readyKeyCollector);
    }
  }

  /** Blocks the loop's thread. Meanwhile that thread accesses no channel, task or timer. */
  protected void waitForEvents(long timeoutMillis) throws IOException {
    selector.select(readyKeyCollector, timeoutMillis);
    isWaiting.set(false);
  }

  /** Returns false once an event or a task has arrived. Any thread may call it. */
  public final boolean isWaiting() {
    return isWaiting.get();
  }

  @Override
  public final void wakeup() {
    if (isWaiting.get() && isWaiting.compareAndSet(true, false)) {
      onSignal();
      selector.wakeup();
    }
  }

  /** Runs on the thread that is about to end a wait. */
  protected void onSignal() {}

  @Override
  public final IoRegistration register(IoHandle handle) throws IOException {
    NioIoHandle channelHandle = (NioIoHandle) handle;
    if (channelHandle.selectableChannel().keyFor(selector) != null) {
      // The channel has returned to this loop. Only a poll removes its cancelled key.
      selector.selectNow(key -> {});
    }
    Registration registration = new Registration(channelHandle);
    handle.registered();
    return registration;
  }

  @Override
  public final boolean isCompatible(Class<? extends IoHandle> handleType) {
    return NioIoHandle.class.isAssignableFrom(handleType);
  }

  @Override
  public final void prepareToDestroy() {
    for (SelectionKey key : List.copyOf(selector.keys())) {
      ((Registration) key.attachment()).closeChannel();
    }
  }

  @Override
  public final void destroy() {
    try {
      selector.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close a selector", e);
    }
  }

  /** A change of a key takes effect with the next poll, so it ends a wait. */
  private final class Registration implements IoRegistration, NioIoEvent {
    private final NioIoHandle handle;
    private final SelectionKey key;
    private boolean isCancelled;

    Registration(NioIoHandle handle) throws IOException {
      this.handle = handle;
      key = handle.selectableChannel().register(selector, 0, this);
    }

    void handleEvents() {
      try {
        if (key.isValid()) {
          handle.handle(this, this);
        }
      } catch (CancelledKeyException e) {
        closeChannel(); // Another thread has closed the socket.
      } catch (RuntimeException e) {
        LOGGER.warn("Cannot handle an event of {}", handle.selectableChannel(), e);
      }
    }

    /** A channel with a cancelled registration may belong to another loop, and stays open. */
    void closeChannel() {
      try {
        if (cancel()) {
          handle.close();
        }
      } catch (Exception e) {
        LOGGER.warn("Cannot close {}", handle.selectableChannel(), e);
      }
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Netty declares it.
    public <T> T attachment() {
      return (T) key;
    }

    @Override
    public long submit(IoOps ops) {
      if (!key.isValid()) {
        return -1;
      }
      int interestOps = ((NioIoOps) ops).value();
      key.interestOps(interestOps);
      wakeup();
      return interestOps;
    }

    @Override
    public NioIoOps ops() {
      return NioIoOps.valueOf(key.readyOps());
    }

    @Override
    public boolean isValid() {
      return key.isValid();
    }

    @Override
    public boolean cancel() {
      if (isCancelled) {
        return false;
      }
      isCancelled = true;
      key.cancel();
      handle.unregistered();
      wakeup();
      return true;
    }
  }
}
