package dev.factd.raft.jraft;

import static dev.factd.raft.jraft.PrivateMembers.findField;
import static dev.factd.raft.jraft.PrivateMembers.findMethod;
import static dev.factd.raft.jraft.PrivateMembers.invokeMethod;

import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resumes a leader's replicators that have no call outstanding and no timer set. SOFAJRaft leaves
 * them so if a rejection arrives while a snapshot request is outstanding; see
 * journal/consensus-library.md. They are not replaced: a membership change would wait for ever for
 * a stopped replicator to catch up. Runs on the group thread, which also handles their responses.
 */
public final class ReplicatorMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicatorMonitor.class);

  private static final VarHandle STATE = findField(Replicator.class, "state");
  private static final VarHandle CALLS = findField(Replicator.class, "inflights");
  private static final VarHandle RETRY_TIMER = findField(Replicator.class, "blockTimer");
  private static final VarHandle HEARTBEAT_CALL = findField(Replicator.class, "heartbeatInFly");
  private static final VarHandle HEARTBEAT_TIMER = findField(Replicator.class, "heartbeatTimer");
  private static final Method START_HEARTBEAT_TIMER =
      findMethod(Replicator.class, "startHeartbeatTimer", long.class);
  private static final Method SEND_PROBE_REQUEST = findMethod(Replicator.class, "sendProbeRequest");

  /**
   * The time that a pool thread gets to send a heartbeat after its timer has expired. A slower one
   * doubles the heartbeats until the term ends.
   */
  private static final int MAX_HEARTBEAT_DELAY_MILLIS = 5_000;

  private ReplicatorMonitor() {}

  public static void resumeStalledReplicators(RaftNode node) {
    for (ThreadId id : node.listReplicators()) {
      if (id.lock() instanceof Replicator replicator) {
        if (hasStoppedHeartbeats(replicator)) {
          LOG.info("Resuming the heartbeats of {}", replicator);
          invokeMethod(replicator, START_HEARTBEAT_TIMER, Utils.nowMs());
        }
        if (isIdle(replicator)
            && Replicator.getNextIndexUnsafe(id) <= node.getLogManager().getLastLogIndex()) {
          LOG.info("Resuming {}", replicator);
          STATE.setVolatile(replicator, Replicator.State.Probe);
          // This unlocks id.
          invokeMethod(replicator, SEND_PROBE_REQUEST);
        } else {
          id.unlock();
        }
      }
    }
  }

  /**
   * A snapshot request is outstanding for the whole download, however long that takes. In the state
   * Replicate, the next entry wakes the replicator.
   */
  private static boolean isIdle(Replicator replicator) {
    return STATE.getVolatile(replicator) != Replicator.State.Replicate
        && ((Collection<?>) CALLS.get(replicator)).isEmpty()
        && RETRY_TIMER.get(replicator) == null;
  }

  private static boolean hasStoppedHeartbeats(Replicator replicator) {
    return HEARTBEAT_CALL.get(replicator) instanceof Future<?> call
        && call.isDone()
        && HEARTBEAT_TIMER.get(replicator) instanceof ScheduledFuture<?> timer
        && timer.isDone()
        && timer.getDelay(TimeUnit.MILLISECONDS) < -MAX_HEARTBEAT_DELAY_MILLIS;
  }
}
