package dev.factd.raft.jraft;

import static dev.factd.raft.jraft.PrivateMembers.findField;
import static dev.factd.raft.jraft.PrivateMembers.findMethod;
import static dev.factd.raft.jraft.PrivateMembers.invokeMethod;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.ReplicatorType;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.util.ThreadId;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;

/**
 * Makes a learner a voter in one joint configuration change. SOFAJRaft's API would first remove it
 * from the group, and then refuse every other change for as long as it catches up again.
 */
final class LearnerPromotion {
  private static final VarHandle CHANGE = findField(NodeImpl.class, "confCtx");
  private static final VarHandle STAGE = findField(CHANGE.varType(), "stage");
  private static final VarHandle CHANGED_VOTER_COUNT = findField(CHANGE.varType(), "nchanges");
  private static final VarHandle OLD_VOTERS = findField(CHANGE.varType(), "oldPeers");
  private static final VarHandle NEW_VOTERS = findField(CHANGE.varType(), "newPeers");
  private static final VarHandle OLD_LEARNERS = findField(CHANGE.varType(), "oldLearners");
  private static final VarHandle NEW_LEARNERS = findField(CHANGE.varType(), "newLearners");
  private static final VarHandle REPLICATOR_OPTIONS = findField(Replicator.class, "options");
  private static final Method START_NEXT_STAGE = findMethod(CHANGE.varType(), "nextStage");
  private static final Object STAGE_NONE = findField(STAGE.varType(), "STAGE_NONE").get();
  private static final Object STAGE_CATCHING_UP =
      findField(STAGE.varType(), "STAGE_CATCHING_UP").get();

  private LearnerPromotion() {}

  /** Does nothing during another change. Requires that {@code node} leads, and its write lock. */
  static void start(RaftNode node, PeerId learner, ThreadId replicatorId) {
    Object change = CHANGE.get(node);
    Configuration current = node.readConfiguration().getConf();
    Configuration next = current.copy();
    if (!STAGE.get(change).equals(STAGE_NONE)
        || !next.removeLearner(learner)
        || !(replicatorId.lock() instanceof Replicator replicator)) {
      return;
    }
    // The ballots of earlier entries do not list the learner, so they ignore its acknowledgements.
    ((ReplicatorOptions) REPLICATOR_OPTIONS.get(replicator))
        .setReplicatorType(ReplicatorType.Follower);
    replicatorId.unlock();
    next.addPeer(learner);
    OLD_VOTERS.set(change, current.listPeers());
    NEW_VOTERS.set(change, next.listPeers());
    // The end of the change stops the replicator of each node that is only an old learner.
    OLD_LEARNERS.set(change, next.listLearners());
    NEW_LEARNERS.set(change, next.listLearners());
    CHANGED_VOTER_COUNT.set(change, 1);
    STAGE.set(change, STAGE_CATCHING_UP);
    invokeMethod(change, START_NEXT_STAGE);
  }
}
