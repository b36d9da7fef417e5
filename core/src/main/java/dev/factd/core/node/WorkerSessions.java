package dev.factd.core.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.worker.CrashBackoff;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The workers that are connected to this node. It bounds their distinct function names, for each of
 * which every shard leader keeps state. Thread-safe.
 */
final class WorkerSessions {
  /** A worker with up to this many functions costs about as much as its stream. */
  private static final int MAX_EXEMPT_OFFER_COUNT = 64;

  private final Collection<WorkerSession> sessions = new CopyOnWriteArrayList<>();

  // Has each name once for each session that offers it.
  private final Multiset<String> functionNames = HashMultiset.create();
  private final CrashBackoff crashBackoff = new CrashBackoff();
  private long offerCount;
  private long helloBytes;

  CrashBackoff getCrashBackoff() {
    return crashBackoff;
  }

  Collection<WorkerSession> getAll() {
    return Collections.unmodifiableCollection(sessions);
  }

  /** Throws OVERLOADED if the sessions would together offer too many functions. */
  synchronized void addSession(WorkerSession session, HeapBudgets budgets) {
    int addedCount = session.hello.getFunctionsCount();
    long byteCount =
        helloBytes
            + session.hello.getSerializedSize()
            + (offerCount + addedCount) * budgets.estimateOfferBytes();
    if (addedCount > MAX_EXEMPT_OFFER_COUNT && byteCount > budgets.getMaxOfferBytes()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the functions of the connected workers would take %s bytes, but the node's heap allows %s"
              .formatted(byteCount, budgets.getMaxOfferBytes()));
    }
    List<String> names = listFunctionNames(session);
    long totalCount =
        functionNames.elementSet().size()
            + names.stream().filter(name -> !functionNames.contains(name)).count();
    if (totalCount > Limits.MAX_FUNCTION_COUNT) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          String.format(
              Locale.ROOT,
              "the connected workers would offer %d distinct functions; the limit is %d",
              totalCount,
              Limits.MAX_FUNCTION_COUNT));
    }
    functionNames.addAll(names);
    sessions.add(session);
    offerCount += addedCount;
    helloBytes += session.hello.getSerializedSize();
    markReplacedSessions(session.hello.getWorkerId());
  }

  /** Moves the session of {@code hello} to {@code sink}. Throws UNAVAILABLE if none is open. */
  synchronized WorkerSession resumeSession(WorkerHello hello, Session.Sink<WorkResponse> sink) {
    for (WorkerSession session : sessions) {
      if (hello.getSessionSecret() != 0
          && session.hello.getSessionSecret() == hello.getSessionSecret()
          && session.hello.equals(hello)) {
        session.sink.moveTo(sink);
        return session;
      }
    }
    throw new RequestException(
        ErrorCode.ERROR_CODE_UNAVAILABLE,
        "no open stream has the hello in resume, or its session_secret is 0");
  }

  /** Returns false if {@code session} was already removed, or has moved away from {@code sink}. */
  synchronized boolean removeSession(WorkerSession session, Session.Sink<WorkResponse> sink) {
    boolean isRemoved = session.sink.hasTarget(sink) && sessions.remove(session);
    if (isRemoved) {
      offerCount -= session.hello.getFunctionsCount();
      helloBytes -= session.hello.getSerializedSize();
      listFunctionNames(session).forEach(functionNames::remove);
      markReplacedSessions(session.hello.getWorkerId());
    }
    return isRemoved;
  }

  /**
   * A worker that has reconnected may have left a half-open stream, on which leases are lost. Every
   * reader sees the ids, so a stream replaces only those whose functions it may offer too.
   */
  private void markReplacedSessions(long workerId) {
    Set<String> laterFunctions = new HashSet<>();
    for (WorkerSession stream :
        sessions.stream()
            .filter(session -> workerId != 0 && session.hello.getWorkerId() == workerId)
            .toList()
            .reversed()) {
      List<String> functions = listFunctionNames(stream);
      stream.setReplaced(!laterFunctions.isEmpty() && laterFunctions.containsAll(functions));
      laterFunctions.addAll(functions);
    }
  }

  private static List<String> listFunctionNames(WorkerSession session) {
    return session.hello.getFunctionsList().stream()
        .map(FunctionOffer::getFunction)
        .distinct()
        .toList();
  }
}
