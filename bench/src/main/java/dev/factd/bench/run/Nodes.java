package dev.factd.bench.run;

import dev.factd.bench.control.Message;
import dev.factd.bench.control.ProcessAction;
import dev.factd.protocol.NodeInfo;
import java.io.IOException;
import java.util.List;

/** The node processes of a run, on this machine or on others. Thread-safe. */
interface Nodes {
  /** Returns the nodes that have not been removed. */
  List<NodeInfo> listMembers();

  /** Returns whether {@link #applyAction} works for every member. */
  boolean isControllable();

  /** Applies the action to all these nodes at once, and returns when it has taken effect. */
  void applyAction(List<Integer> nodeIds, ProcessAction action) throws IOException;

  boolean isReady(int nodeId);

  /** Returns an entry for each node, or none unless {@link #isControllable}. */
  List<Message.NodeUsage> listUsages();
}
