package dev.factd.bench.control;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.AnnouncedCommits;
import dev.factd.checker.CheckResult;
import java.util.List;
import java.util.Map;

/**
 * The protocol between the coordinator and a participant. A participant sends {@link Hello}, gets
 * {@link Configure}, and answers each {@link Request} with {@link Done}, in order. An agent sends
 * an offer, and gets only {@link ControlProcess}, {@link CheckStopped} and {@link Finish}. Times
 * are on the coordinator's clock unless a message says otherwise.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public sealed interface Message {
  /** From the coordinator; answered by {@link Done}. */
  sealed interface Request extends Message {}

  /** {@code sendNanos} is on the participant's clock. */
  record Hello(Role role, int index, long sendNanos) implements Message {}

  /** From an agent that can run up to {@code processCount} participants. */
  record OfferParticipants(Role role, int processCount) implements Message {}

  /** From an agent that runs this node. */
  record OfferNode(int nodeId) implements Message {}

  /** To an agent. {@code index} is that of the participant, or the node's id. */
  record ControlProcess(int index, ProcessAction action) implements Request {}

  /** To an agent. The answer's count is 1 if the process has not run since its pause, else 0. */
  record CheckStopped(int index) implements Request {}

  /** From an agent whose child has exited by itself. */
  record ProcessFailure(int index, String cause) implements Message {}

  /** Sent periodically by a node's agent. The CPU time and the peak include earlier processes. */
  record NodeUsage(double cpuSeconds, long rssBytes, long peakRssBytes, long diskBytes)
      implements Message {}

  /** The coordinator needs no such participant. */
  record Refusal(String cause) implements Message {}

  /** {@code count} is 0 unless the request defines it. */
  record Done(long count) implements Message {}

  /**
   * Starts the role.
   *
   * @param index among the {@code roleCount} participants of the role
   * @param clockId 0 if the participant shares the coordinator's clock
   * @param workload without its events
   * @param rolloutFunctions the function of each rollout. Workers register those versions in
   *     advance.
   */
  record Configure(
      int index,
      int roleCount,
      long clockId,
      List<String> endpoints,
      Workload workload,
      List<Burst> bursts,
      List<String> rolloutFunctions,
      Settings settings)
      implements Request {}

  /** Lookups that run for part of the measurement. */
  record Burst(double atSeconds, double durationSeconds, Workload.Lookups lookups) {}

  /**
   * The state that changes during a run.
   *
   * @param isMeasuring whether functions sleep and timing samples are recorded
   * @param functionVersions the versions above 1, by function
   * @param isForwardingNotices whether subscriber 0 sends {@link KnownNotices}
   */
  record Settings(
      boolean isMeasuring, Map<String, Integer> functionVersions, boolean isForwardingNotices)
      implements Request {}

  /** A node was added. Clients that the participant creates from now on use these endpoints. */
  record SetEndpoints(List<String> endpoints) implements Request {}

  /** Sends the workload's lookups. Those before {@code startNanos} are checked but not timed. */
  record RunOpenLoop(long warmupStartNanos, long startNanos) implements Request {}

  /** Looks up as fast as possible until endNanos, and counts the answers from startNanos. */
  record RunClosedLoop(String family, long startNanos, long endNanos) implements Request {}

  /** The subscriber records its next batch and never acknowledges it. */
  record WithholdAcknowledgement() implements Request {}

  /** Begins or ends a period in which every function of the worker throws. Periods may overlap. */
  record BreakFunctions(boolean isBeginning) implements Request {}

  /** The load generator defines its share of a family's facts. */
  record DefineFacts(String family, boolean omitsInputHints) implements Request {}

  /** The load generator records the final state of its share of the facts. Counts 1 if refused. */
  record ReadFinalFacts() implements Request {}

  /** The participant ends its role and closes its files. Only the requests below may follow. */
  record Stop() implements Request {}

  /** The participant sends its sample files, and optionally its history, as {@link FileChunk}s. */
  record UploadFiles(boolean includesHistory) implements Request {}

  /** The worker accepts its partition of the history, and sends {@link PartitionAddress}. */
  record OpenPartition() implements Request {}

  /** The participant sends each partition's events to the address at that index. */
  record SendHistory(List<PartitionAddress> addresses) implements Request {}

  /** The worker checks its partition, and sends {@link PartitionResult}. */
  record CheckPartition(List<PartitionAddress> addresses) implements Request {}

  /** The participant or agent exits. */
  record Finish() implements Request {}

  /** The next bytes of a history or sample file of the participant. */
  record FileChunk(int fileIndex, String extension, byte[] content) implements Message {}

  record PartitionAddress(String host, int port) implements Message {}

  record PartitionResult(CheckResult result) implements Message {}

  /** To a partition: a whole history file. */
  record HistoryFile(byte[] content) implements Message {}

  /** To a partition, which answers with {@link Done} when it has stored the earlier files. */
  record Flush() implements Message {}

  /** To a partition, which answers with {@link RangeCommits}. */
  record FetchCommits(int range) implements Message {}

  record RangeCommits(AnnouncedCommits commits) implements Message {}

  /** Sent periodically by a participant with its own clock, on which {@code sendNanos} is. */
  record Heartbeat(long sendNanos) implements Message {}

  /** An upper bound of the coordinator's time minus the participant's time. */
  record ClockOffset(long offsetNanos) implements Message {}

  /** Why a recent lookup was refused, for the progress output. */
  record LookupFailure(String cause) implements Message {}

  /** Whether the load generators must hold back further definitions. Repeated at each poll. */
  record Backpressure(boolean isActive) implements Message {}

  /** A write was acknowledged with this revision. */
  record KnownRevision(long revision) implements Message {}

  /** Notices were delivered for these facts, with these versions. */
  record KnownNotices(int[] facts, long[] versions) implements Message {}
}
