package dev.factd.worker;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.factd.client.ClientOptions;
import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Keys;
import dev.factd.client.internal.Timers;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.WorkerHello;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs registered functions for the leases that a cluster grants. Thread-safe.
 *
 * <pre>{@code
 * Worker worker = Worker.builder("127.0.0.1:7400")
 *     .register("greeting", context -> context.readEvidence("name").orElseThrow())
 *     .start();
 * }</pre>
 *
 * <p>It has one I/O thread and one thread for each slot, and keeps the JVM alive until it is
 * closed.
 */
public final class Worker implements AutoCloseable {
  private static final int MAX_SLOT_COUNT = 16_384;

  private final Cluster cluster;
  private final Dispatcher dispatcher;
  private final TaskQueue queue = new TaskQueue();
  private final List<FactFunction> functions;
  private final RerunPolicy rerunPolicy;
  private final Duration shutdownTimeout;
  private final SlotPool slots;

  private Worker(Builder builder) {
    cluster = Cluster.connect(builder.options);
    functions = List.copyOf(builder.functions);
    rerunPolicy = new RerunPolicy(queue, builder.rerunThreshold.toNanos());
    shutdownTimeout = builder.shutdownTimeout;
    slots = new SlotPool(queue, builder.slotCount, builder.threadFactory, this::runTask);
    dispatcher =
        new Dispatcher(
            cluster,
            builder.hello.setWorkerId(new SecureRandom().nextLong()).build(),
            slots,
            queue,
            rerunPolicy,
            builder.listener);
  }

  public static Builder builder(ClientOptions options) {
    return new Builder(options);
  }

  /** Uses comma-separated {@code host:port} endpoints with the default options. */
  public static Builder builder(String endpoints) {
    return builder(ClientOptions.of(endpoints));
  }

  /** Completes after {@link #close}, or fails when the cluster rejects this worker permanently. */
  public CompletableFuture<Void> getTermination() {
    return dispatcher.getTermination().copy();
  }

  /**
   * Releases unstarted leases, and waits until running functions have finished and their results
   * have outcomes. Functions that exceed the shutdown timeout are interrupted.
   */
  @Override
  public void close() {
    cluster.execute(() -> dispatcher.drain(shutdownTimeout));
    if (!cluster.isIoThread() && !slots.isSlotThread()) {
      // The margin covers closing the streams. A listener may block the I/O thread for ever.
      Timers.awaitTermination(dispatcher.getTermination(), shutdownTimeout.plusSeconds(2));
    }
  }

  private Worker start() {
    slots.start();
    var unused = dispatcher.getTermination().whenComplete((result, error) -> slots.stop());
    cluster.execute(dispatcher::start);
    return this;
  }

  private void runTask(Task task) {
    FactFunction function = functions.get(task.lease.getFunctionIndex());
    new LeaseContext(task, dispatcher::readInputs, rerunPolicy)
        .runFunction(slots.hungRuns.guardFunction(function, task.lease, System.nanoTime()));
    dispatcher.submitResult(task);
  }

  /** Configures a worker. */
  public static final class Builder {
    private final ClientOptions options;
    private final WorkerHello.Builder hello =
        WorkerHello.newBuilder()
            .setWorkerName("worker-" + ProcessHandle.current().pid())
            .setHasIndependentHeartbeats(true)
            .setReportsStarts(true);
    private final List<FactFunction> functions = new ArrayList<>();
    private int slotCount = Runtime.getRuntime().availableProcessors();
    private ThreadFactory threadFactory = Executors.defaultThreadFactory();
    private Duration rerunThreshold = Duration.ofNanos(500_000);
    private Duration shutdownTimeout = Duration.ofSeconds(30);
    private @Nullable Consumer<Attempt> listener;

    private Builder(ClientOptions options) {
      this.options = options;
    }

    /** Sets the name that {@code explain} shows. The default has the process id. */
    public Builder name(String name) {
      hello.setWorkerName(name);
      return this;
    }

    /** Sets how many functions run at once. The default is the number of processors. */
    public Builder slots(int slotCount) {
      checkArgument(
          slotCount >= 1 && slotCount <= MAX_SLOT_COUNT,
          "slots must be between 1 and %s, got %s",
          MAX_SLOT_COUNT,
          slotCount);
      this.slotCount = slotCount;
      return this;
    }

    /**
     * Creates the slots' threads. Virtual threads suit hundreds of slots that mostly wait. Unlike
     * the default threads, they do not keep the JVM running.
     */
    public Builder threadFactory(ThreadFactory threadFactory) {
      this.threadFactory = requireNonNull(threadFactory, "threadFactory");
      return this;
    }

    /**
     * Sets how much of a function's time may be repeated to keep its slot busy. A function that
     * reads an input from the server within this time, while other leases are queued, is aborted
     * and runs again when the input has arrived. The default is 0.5 ms. With 0, every read blocks.
     */
    public Builder rerunThreshold(Duration rerunThreshold) {
      checkArgument(
          !rerunThreshold.isNegative() && rerunThreshold.compareTo(Duration.ofMinutes(1)) <= 0,
          "rerunThreshold must be between 0 and 1 minute, got %s",
          rerunThreshold);
      this.rerunThreshold = rerunThreshold;
      return this;
    }

    /** Sets how long leases outlive the worker's last heartbeat. The default is 10 s. */
    public Builder leaseDuration(Duration leaseDuration) {
      hello.setLeaseMs(convertToMillis("leaseDuration", leaseDuration));
      return this;
    }

    /** Sets how long {@link Worker#close} waits for running functions. The default is 30 s. */
    public Builder shutdownTimeout(Duration shutdownTimeout) {
      this.shutdownTimeout = Duration.ofMillis(convertToMillis("shutdownTimeout", shutdownTimeout));
      return this;
    }

    /** Reports every lease once. The listener runs on the I/O thread, so it must not block. */
    public Builder listener(Consumer<Attempt> listener) {
      this.listener = listener;
      return this;
    }

    /** Registers version 1 of a function. */
    public Builder register(String name, FactFunction function) {
      return register(name, 1, function);
    }

    /** Registers a function with a timeout of 5 minutes. */
    public Builder register(String name, int version, FactFunction function) {
      return register(name, version, Duration.ofMinutes(5), function);
    }

    /**
     * Registers a function. When a run has taken {@code timeout}, its lease expires, and its thread
     * is interrupted.
     */
    public Builder register(String name, int version, Duration timeout, FactFunction function) {
      checkArgument(!name.isEmpty(), "the function name must not be empty");
      String unicodeError = Keys.findUnicodeError("the function name", name);
      checkArgument(unicodeError == null, "%s", unicodeError);
      checkArgument(version >= 1, "version must be at least 1, got %s", version);
      checkArgument(
          hello.getFunctionsList().stream()
              .noneMatch(
                  offer -> offer.getFunction().equals(name) && offer.getVersion() == version),
          "function '%s' version %s is already registered",
          name,
          version);
      hello.addFunctions(
          FunctionOffer.newBuilder()
              .setFunction(name)
              .setVersion(version)
              .setTimeoutMs(convertToMillis("timeout", timeout)));
      functions.add(requireNonNull(function, "function"));
      return this;
    }

    /** Starts the worker, and returns at once. It connects and reconnects in the background. */
    public Worker start() {
      checkState(!functions.isEmpty(), "register at least one function before start()");
      return new Worker(this).start();
    }

    private static int convertToMillis(String parameter, Duration duration) {
      long millis = duration.toMillis();
      checkArgument(
          millis >= 1 && millis <= Integer.MAX_VALUE,
          "%s must be between 1 ms and 24 days, got %s",
          parameter,
          duration);
      return (int) millis;
    }
  }
}
