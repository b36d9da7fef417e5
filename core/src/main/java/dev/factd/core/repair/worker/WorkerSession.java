package dev.factd.core.repair.worker;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.factd.core.api.EncodedResponse;
import dev.factd.core.api.Session;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Pacer;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import dev.factd.protocol.WorkerInfo;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** One worker's stream to this node. The stream's thread writes, and shard leaders read. */
public final class WorkerSession {
  private static final int DEFAULT_LEASE_MILLIS = 10_000;
  private static final int MAX_LEASE_COUNT = 1 << 16;
  private static final int UNDECLARED = -1;
  private static final long LEASE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long REFILL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  public final WorkerHello hello;
  public final MovableSink sink;

  /** The same for all workers that offer the same function versions. */
  final long functionsHash;

  private final Set<String> functionNames;
  private final long leaseNanos;
  private final Pacer pacer;
  private final LongSupplier batchIntervalNanos;
  private volatile int capacity = UNDECLARED;
  private volatile int slotCount = UNDECLARED;
  private volatile int heldLeaseCount;
  private volatile boolean isReplaced;
  private volatile long lastMessageNanos;

  // Leases granted up to this time expired during a silence, and no later message renews them.
  private volatile long expiredThroughNanos;

  public WorkerSession(
      WorkerHello hello,
      Session.Sink<WorkResponse> sink,
      LongSupplier batchIntervalNanos,
      long now) {
    this.batchIntervalNanos = batchIntervalNanos;
    this.hello = hello;
    this.sink = new MovableSink(sink);
    this.functionsHash =
        hello.getFunctionsList().stream()
            .mapToLong(
                offer -> KeyHash.of(KeyHash.FUNCTION, offer.getFunction()) * offer.getVersion())
            .sum();
    this.functionNames =
        hello.getFunctionsList().stream()
            .map(FunctionOffer::getFunction)
            .collect(toUnmodifiableSet());
    this.leaseNanos = toNanos(hello.getLeaseMs(), DEFAULT_LEASE_MILLIS);
    this.lastMessageNanos = now;
    this.pacer = new Pacer(REFILL_NANOS);
    this.expiredThroughNanos = now - leaseNanos;
  }

  static long toNanos(int unsignedMillis, int defaultMillis) {
    return TimeUnit.MILLISECONDS.toNanos(
        unsignedMillis == 0 ? defaultMillis : Integer.toUnsignedLong(unsignedMillis));
  }

  /** The stream's token has been checked against these functions, and against no others. */
  public boolean offersFunction(String function) {
    return functionNames.contains(function);
  }

  /** A stream is replaced while its worker has a newer one to this node. It gets no lease. */
  public void setReplaced(boolean isReplaced) {
    this.isReplaced = isReplaced;
  }

  /** Whether a running function may be the reason for a silence of this stream. */
  public boolean mayBlockHeartbeats() {
    return !hello.getHasIndependentHeartbeats() && !isReplaced;
  }

  /** Renews the stream's unexpired leases. */
  public void recordMessage(long now) {
    if (now - lastMessageNanos >= leaseNanos) {
      expiredThroughNanos = now - leaseNanos;
    }
    lastMessageNanos = now;
  }

  /** Copies the flow control fields of {@code request}. Returns whether it sets a limit. */
  public boolean recordLimits(WorkRequest request) {
    heldLeaseCount = Math.max(0, request.getHeldLeaseCount());
    if (request.hasSlotCount()) {
      slotCount = limitCount(request.getSlotCount());
    }
    if (request.hasCapacityPerShard()) {
      capacity = limitCount(request.getCapacityPerShard());
    }
    return request.hasSlotCount() || request.hasCapacityPerShard();
  }

  private static int limitCount(int unsignedCount) {
    return (int) Math.min(MAX_LEASE_COUNT, Integer.toUnsignedLong(unsignedCount));
  }

  /** Returns 0 if the worker has not declared its slots. */
  int getSlotCount() {
    return Math.max(0, slotCount);
  }

  /** Returns the limit on the leases of one shard, beside its {@link LeaseWindow}. */
  int getMaxLeaseCount() {
    if (slotCount == 0 || isReplaced) {
      return 0;
    }
    return capacity == UNDECLARED && slotCount > 0 ? MAX_LEASE_COUNT : Math.max(0, capacity);
  }

  int getHeldLeaseCount() {
    return heldLeaseCount;
  }

  long getBatchIntervalNanos() {
    return batchIntervalNanos.getAsLong();
  }

  /** On a busy stream, a short delay lets the leases of the node's shards share one message. */
  void sendLeases(byte[] encodedBatch, boolean isUrgent, long now) {
    sink.sendEncodedResponse(
        EncodedResponse.of(
            WorkResponse.getDefaultInstance(), WorkResponse.LEASES_FIELD_NUMBER, encodedBatch),
        isUrgent
            ? 0
            : pacer.reserveFlush(Math.max(LEASE_INTERVAL_NANOS, getBatchIntervalNanos()), now));
  }

  /** Sends a response without inputs. */
  public void answerRead(ReadRequest request, Outcome outcome) {
    answerRead(request, outcome, new ByteWriter(32));
  }

  /** Completes and sends {@code response}, which has the inputs of a {@link ReadResponse}. */
  public void answerRead(ReadRequest request, Outcome outcome, ByteWriter response) {
    ProtoFields.writeVarint(
        response, ReadResponse.SHARD_FIELD_NUMBER, Integer.toUnsignedLong(request.getShard()));
    ProtoFields.writeVarint(response, ReadResponse.TERM_FIELD_NUMBER, request.getTerm());
    ProtoFields.writeVarint(response, ReadResponse.COUNTER_FIELD_NUMBER, request.getCounter());
    ProtoFields.writeVarint(response, ReadResponse.OUTCOME_FIELD_NUMBER, outcome.getNumber());
    sink.sendEncodedResponse(
        EncodedResponse.of(
            WorkResponse.getDefaultInstance(),
            WorkResponse.READS_FIELD_NUMBER,
            response.takeBytes()),
        0);
  }

  public long getLastMessageNanos() {
    return lastMessageNanos;
  }

  public boolean isLeaseExpired(long grantedNanos, long now) {
    // lastMessageNanos is read first, because recordMessage writes it last.
    return (now - lastMessageNanos >= leaseNanos && now - grantedNanos >= leaseNanos)
        || expiredThroughNanos - grantedNanos >= 0;
  }

  /** A stream without leases has no heartbeats, so the count in its last message gets outdated. */
  public WorkerInfo.Builder describeWorker(long now) {
    WorkerInfo.Builder worker =
        WorkerInfo.newBuilder()
            .setName(hello.getWorkerName())
            .setId(hello.getWorkerId())
            .setSlotCount(getSlotCount())
            .setLeaseCount(now - lastMessageNanos < leaseNanos ? heldLeaseCount : 0);
    for (FunctionOffer offer : hello.getFunctionsList()) {
      worker.addFunctionsBuilder().setFunction(offer.getFunction()).setVersion(offer.getVersion());
    }
    return worker;
  }
}
