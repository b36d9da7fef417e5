package dev.factd.bench.client;

import com.google.common.base.Throwables;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdException;
import dev.factd.client.PermanentException;
import dev.factd.client.RetryableException;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.WriteResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How every process of a run uses the SDK. */
public final class Clients {
  /** The timeout of a request, and so the latency with which a refused request is counted. */
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  /** The timeout of a request of the load or of the final read, which are not timed one by one. */
  public static final Duration BULK_TIMEOUT = Duration.ofMinutes(1);

  /** Open-loop traffic accumulates while the cluster is unavailable. */
  private static final int MAX_PENDING_COUNT = 2_000_000;

  private Clients() {}

  public static ClientOptions createOptions(List<String> endpoints) {
    return ClientOptions.of(endpoints)
        .withTimeout(REQUEST_TIMEOUT)
        .withMaxPendingCount(MAX_PENDING_COUNT);
  }

  public static String getSubscriptionName(int subscriber) {
    return "bench-" + subscriber;
  }

  /** Describes a lookup that has just ended. {@code answer} is null if the call failed. */
  public static Event.Lookup toHistoryLookup(
      @Nullable LookupResult answer,
      Family family,
      int fact,
      int node,
      long startNanos,
      long knownRevision,
      long knownVersion) {
    long endNanos = System.nanoTime();
    // The default instance has the status REFUSED.
    LookupResult result = answer == null ? LookupResult.getDefaultInstance() : answer;
    Event.Status status = toHistoryStatus(result.getStatus());
    long digest = status == Event.Status.VALID ? family.decodeDigest(result.getValue()) : 0;
    return new Event.Lookup(
        fact,
        result.hasNodeId() ? result.getNodeId() : node,
        startNanos,
        endNanos,
        status,
        result.getVersion(),
        digest,
        knownRevision,
        knownVersion);
  }

  public static Event.Notice toHistoryNotice(
      Notice notice, Graph graph, int fact, int subscriber, long receiveNanos) {
    return new Event.Notice(
        fact,
        subscriber,
        receiveNanos,
        notice.getVersion(),
        notice.getRevision(),
        getNoticeKind(notice),
        notice.hasValue()
            ? graph.getFunction(fact).getFamily().decodeDigest(notice.getValue())
            : Event.NO_DIGEST);
  }

  private static Event.NoticeKind getNoticeKind(Notice notice) {
    if (notice.getIsWithdrawn()) {
      return Event.NoticeKind.WITHDRAWN;
    }
    if (notice.getIsDeleted()) {
      return Event.NoticeKind.DELETED;
    }
    return notice.getIsUnchanged() ? Event.NoticeKind.UNCHANGED : Event.NoticeKind.CHANGED;
  }

  /** Returns the definition of a fact, with the input references {@code hints}. */
  public static Definition createDefinition(Graph graph, int fact, int[] hints) {
    Family family = graph.getFunction(fact).getFamily();
    Definition.Builder definition =
        Definition.newBuilder().setKey(family.getKey(fact)).setFunction(family.name());
    Arrays.stream(hints)
        .distinct()
        .forEach(reference -> definition.addInputHints(graph.getInputKey(reference)));
    return definition.build();
  }

  /** Classifies the outcome of a commit. */
  public static Event.AttemptOutcome toAttemptOutcome(Outcome outcome) {
    return switch (outcome) {
      case OUTCOME_ACCEPTED -> Event.AttemptOutcome.ACCEPTED;
      case OUTCOME_TOKEN_SUPERSEDED, OUTCOME_LEASE_EXPIRED -> Event.AttemptOutcome.REJECTED_FENCED;
      case OUTCOME_FACT_CURRENT, OUTCOME_EVIDENCE_SUPERSEDED ->
          Event.AttemptOutcome.REJECTED_OUTDATED;
      default -> Event.AttemptOutcome.UNKNOWN;
    };
  }

  public static Event.Status toHistoryStatus(FactStatus status) {
    return switch (status) {
      case FACT_STATUS_VALID -> Event.Status.VALID;
      case FACT_STATUS_STALE -> Event.Status.STALE;
      case FACT_STATUS_FAILED -> Event.Status.FAILED;
      case FACT_STATUS_NOT_FOUND -> Event.Status.NOT_FOUND;
      case FACT_STATUS_REFUSED, UNRECOGNIZED -> Event.Status.REFUSED;
    };
  }

  public static WriteOutcome classifyOutcome(WriteResponse response, @Nullable Throwable failure) {
    if (failure == null) {
      return response.getOutcome() == dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED
          ? WriteOutcome.APPLIED
          : WriteOutcome.UNKNOWN;
    }

    boolean isRefused =
        Throwables.getCausalChain(failure).stream()
            .filter(cause -> cause instanceof FactdException)
            .limit(1)
            .anyMatch(e -> e instanceof RetryableException || e instanceof PermanentException);
    return isRefused ? WriteOutcome.REFUSED : WriteOutcome.UNKNOWN;
  }
}
