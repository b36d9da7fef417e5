package dev.factd.server.backup;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import dev.factd.raft.storage.DurableFiles;
import dev.factd.server.backup.BaseVersionAgreement.Vote;
import dev.factd.server.runtime.LayoutFile;
import dev.factd.transport.Lane;
import dev.factd.transport.PeerTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a restore at a node's first start. The nodes take the base version from their clocks
 * only then, because the output of a restore may be started much later, or more than once.
 */
public final class PendingRestore {
  private static final Logger LOG = LoggerFactory.getLogger(PendingRestore.class);
  private static final String FILE_NAME = "pending-restore.json";
  private static final int CHANNEL = 200;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(50);
  private static final int LOG_INTERVAL_ROUNDS = 200;
  private static final long MAX_CLOCK_SKEW_MICROS = TimeUnit.MINUTES.toMicros(5);

  /**
   * The content of the file.
   *
   * @param minEpoch what the restore has printed
   * @param version that of this node's {@link Vote}, or 0 before its first start
   */
  record State(long minEpoch, long version, boolean isFinal) {}

  private PendingRestore() {}

  static void markPending(Path dataDirectory, long minEpoch) throws IOException {
    writeState(dataDirectory, minEpoch, new Vote(0, false));
  }

  public static boolean isPending(Path dataDirectory) {
    return Files.exists(dataDirectory.resolve(FILE_NAME));
  }

  /** Tells the nodes that still wait about {@code baseVersion}, unless that is 0. */
  public static void answerProposals(PeerTransport transport, LongSupplier baseVersion) {
    transport.setHandler(
        CHANNEL,
        (senderId, payload) -> {
          Vote vote = new Vote(baseVersion.getAsLong(), true);
          if (vote.version() != 0 && !Vote.decode(payload).isFinal()) {
            transport.send(senderId, Lane.CONTROL, CHANNEL, vote.encode());
          }
        });
  }

  /**
   * Starts {@code transport}, waits for the other nodes of the restore, and rewrites this node's
   * snapshots with their base version. The next start resumes an interrupted call.
   */
  public static void completeRestore(Path dataDirectory, PeerTransport transport, Instant now)
      throws IOException, InterruptedException {
    State state = readState(dataDirectory);
    LayoutFile layoutFile = new LayoutFile(dataDirectory);
    ClusterLayout layout = layoutFile.getLoadedLayout();
    Vote vote = new Vote(state.version(), state.isFinal());
    if (vote.version() == 0) {
      vote = new Vote(proposeVersion(layout.getRestoreRevision(), state.minEpoch(), now), false);
      writeState(dataDirectory, state.minEpoch(), vote);
    }
    vote = exchangeVotes(transport, layout, vote);
    writeState(dataDirectory, state.minEpoch(), vote);
    long base = vote.version();
    answerProposals(transport, () -> base);

    layout = layout.toBuilder().setRestoreRevision(base).build();
    new RestoredGroups(layout, Map.of(transport.getNodeId(), dataDirectory))
        .rewriteGroups(dataDirectory);
    layoutFile.writeLayout(layout);
    Files.delete(dataDirectory.resolve(FILE_NAME));
    DurableFiles.syncFile(dataDirectory);
    LOG.info("The restored cluster has the base version and epoch {}", base);
    if (base < state.minEpoch()) {
      LOG.warn(
          "The clock of the host that ran the restore was ahead of all nodes. Give clients FACTD_MIN_EPOCH={}, not the printed {}",
          base,
          state.minEpoch());
    }
  }

  /**
   * Returns this node's clock, unless it is only slightly behind that of the restore, or is behind
   * the restored data, whose versions end at {@code storedVersion}.
   */
  static long proposeVersion(long storedVersion, long minEpoch, Instant now) {
    long clockMicros = ChronoUnit.MICROS.between(Instant.EPOCH, now);
    return clockMicros > storedVersion && minEpoch - clockMicros > MAX_CLOCK_SKEW_MICROS
        ? clockMicros
        : Math.max(clockMicros, minEpoch);
  }

  private static Vote exchangeVotes(PeerTransport transport, ClusterLayout layout, Vote ownVote)
      throws IOException, InterruptedException {
    Map<Integer, String> addresses =
        layout.getNodesList().stream().collect(toMap(NodeInfo::getId, NodeInfo::getPeerAddress));
    int ownNodeId = transport.getNodeId();
    if (!addresses.containsKey(ownNodeId)) {
      throw new IOException("the restored data directory has no layout; run the restore again");
    }
    BaseVersionAgreement agreement =
        new BaseVersionAgreement(addresses.keySet(), ownNodeId, ownVote);
    transport.setHandler(
        CHANNEL, (senderId, payload) -> agreement.addVote(senderId, Vote.decode(payload)));
    transport.getClusterUid().learnValue(layout.getClusterUid());
    transport.start();
    transport.setPeerAddresses(addresses);
    for (int round = 1; !agreement.getVote().isFinal(); round++) {
      addresses.keySet().stream()
          .filter(nodeId -> nodeId != ownNodeId)
          .forEach(nodeId -> transport.send(nodeId, Lane.CONTROL, CHANNEL, ownVote.encode()));
      if (round % LOG_INTERVAL_ROUNDS == 0) {
        LOG.warn(
            "The first start after a restore waits for the nodes {}. Start them, or run the restore again without them",
            agreement.getMissingNodeIds());
      }
      Thread.sleep(SEND_INTERVAL);
    }
    return agreement.getVote();
  }

  private static State readState(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    try {
      return Manifest.MAPPER.readValue(file.toFile(), State.class);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  private static void writeState(Path dataDirectory, long minEpoch, Vote vote) throws IOException {
    DurableFiles.replaceFile(
        dataDirectory.resolve(FILE_NAME),
        Manifest.MAPPER.writeValueAsBytes(new State(minEpoch, vote.version(), vote.isFinal())));
  }
}
