package dev.factd.simulation.bench;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.report.Figures;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.Sync;
import dev.factd.simulation.runtime.TimingModel;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Fixed costs for tasks, messages and syncs. Every event loop has a core of its own. */
final class MachineModel implements TimingModel {
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record MessageType(String name, Counters.Counter counter, long[] countsBySender) {}

  private final ModelOptions options;
  private final Counters counters;
  private final Map<PeerMessage.MessageCase, MessageType> messageTypes =
      new EnumMap<>(PeerMessage.MessageCase.class);
  private final long[] lastBarrierRounds;
  private long taskNanos;

  MachineModel(ModelOptions options, Counters counters, int nodeCount) {
    this.options = options;
    this.counters = counters;
    lastBarrierRounds = new long[nodeCount];
  }

  @Override
  public long drawTaskDelayNanos(boolean isIdle) {
    if (!isIdle) {
      return 0;
    }
    counters.wakeUps.add(1);
    return options.wakeUpMicros * MICROSECOND;
  }

  @Override
  public long runTask(Runnable task) {
    taskNanos = options.taskNanos;
    task.run();
    return taskNanos;
  }

  @Override
  public long getMinNetworkDelayNanos() {
    return options.roundTripMicros * MICROSECOND / 2;
  }

  @Override
  public void recordPeerMessage(int senderId, int receiverId, PeerMessage message) {
    chargeMessage(message.getSerializedSize());
    counters.peerMessages.add(1);
    counters.peerBytes.add(message.getSerializedSize());
    MessageType type =
        messageTypes.computeIfAbsent(message.getMessageCase(), this::createMessageType);
    type.counter.add(1);
    type.countsBySender[senderId]++;
    Sync sync = message.getSync();
    if (!sync.getIsReply() && sync.getRound() > lastBarrierRounds[senderId]) {
      lastBarrierRounds[senderId] = sync.getRound();
      counters.barriers.add(1);
    }
  }

  @Override
  public void recordEntry(int byteCount) {
    chargeMessage(byteCount);
    counters.logEntries.add(1);
    counters.logBytes.add(byteCount);
  }

  @Override
  public long drawDiskDelayNanos() {
    return options.syncMicros * MICROSECOND;
  }

  /** Extends the running task by the cost of sending {@code byteCount} bytes. */
  void chargeMessage(int byteCount) {
    taskNanos += options.messageNanos + byteCount * options.byteNanos;
  }

  void resetMessageRates() {
    messageTypes.clear();
  }

  /** Puts the peer messages that each node has sent per second since the last reset. */
  void putMessageRates(ObjectNode rates, double seconds) {
    long[] totals = new long[lastBarrierRounds.length];
    for (MessageType type : messageTypes.values()) {
      Arrays.setAll(totals, nodeId -> totals[nodeId] + type.countsBySender[nodeId]);
      putRates(rates.putObject(type.name), type.countsBySender, seconds);
    }
    putRates(rates.putObject("total"), totals, seconds);
  }

  private static void putRates(ObjectNode rates, long[] countsBySender, double seconds) {
    LongSummaryStatistics statistics = Arrays.stream(countsBySender).summaryStatistics();
    rates.put("mean", Figures.divide(statistics.getAverage(), seconds));
    rates.put("max", Figures.divideCount(statistics.getMax(), seconds));
    ArrayNode byNode = rates.putArray("by_node");
    Arrays.stream(countsBySender).forEach(count -> byNode.add(Figures.divideCount(count, seconds)));
  }

  private MessageType createMessageType(PeerMessage.MessageCase messageCase) {
    String name = messageCase.name().toLowerCase(Locale.ROOT);
    return new MessageType(
        name, counters.getPeerMessages(name), new long[lastBarrierRounds.length]);
  }
}
