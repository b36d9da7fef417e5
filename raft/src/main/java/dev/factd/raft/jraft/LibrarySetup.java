package dev.factd.raft.jraft;

import com.alipay.sofa.jraft.NodeManager;
import dev.factd.raft.rpc.Peers;
import java.util.List;

/** SOFAJRaft's process-wide state. */
public final class LibrarySetup {
  private static final List<String> FALSE_ERRORS =
      List.of(
          // TermStorage refuses a rejoining replica's own vote, and reports a disk error itself.
          " failed to persist term=",
          // The next leader completes or repeats the change.
          "ConfigurationChangeDone, status: Status[EPERM<1008>: Leader stepped down]");

  private LibrarySetup() {}

  /** Call it before any class of SOFAJRaft is initialized. */
  public static void setProperties() {
    // SOFAJRaft sizes its process-wide pools from these when its classes load. The pools have no
    // queue, and a rejected task is a lost wake-up, so they must be able to grow.
    System.setProperty("jraft.available_processors", "1");
    System.setProperty("jraft.append.entries.threads.send", "1");
    System.setProperty("jraft.closure.threadpool.size.max", "4096");
    System.setProperty("jraft.internal.closure.threadpool.size.max", "4096");
    System.setProperty("jraft.rpc.closure.threadpool.size.max", "4096");
    // Otherwise each thread keeps up to 256 request buffers of up to 4 MiB.
    System.setProperty("jraft.max_collector_size_per_thread", "0");
    // SOFAJRaft's generated classes are old. They parse only what cluster members send.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  /** Returns whether {@code logLine} is an error that SOFAJRaft logs on a healthy node. */
  public static boolean isFalseError(String logLine) {
    return logLine.contains("ERROR NodeImpl - ")
        && FALSE_ERRORS.stream().anyMatch(logLine::contains);
  }

  /** SOFAJRaft starts a node only at an address that an RPC server has registered. */
  public static void registerNode(int nodeId) {
    NodeManager.getInstance().addAddress(Peers.toPeerId(nodeId).getEndpoint());
  }
}
