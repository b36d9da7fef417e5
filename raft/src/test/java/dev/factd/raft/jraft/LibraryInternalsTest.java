package dev.factd.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails if an upgrade of SOFAJRaft changes code whose undocumented behavior factd relies on. */
class LibraryInternalsTest {
  @ParameterizedTest
  @ValueSource(
      classes = {
        RaftNode.class,
        LearnerPromotion.class,
        ReplicatorMonitor.class,
        ByteLimitedRaftOptions.class
      })
  void findsEveryPrivateMember(Class<?> user) {
    LibrarySetup.setProperties();
    assertThatCode(() -> MethodHandles.lookup().ensureInitialized(user)).doesNotThrowAnyException();
  }

  /** Update a digest only after reading the change of the class against the listed code. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
"""
core.NodeImpl | d650d642ff4e | the fields, methods and overrides in RaftNode, VoteRequests, and TermStorage.restrictVotes
core.NodeImpl$ConfigurationCtx | a3c7ede30f20 | the joint configurations that Rejoin requires, and LearnerPromotion
core.BallotBox | 7b1119230c0e | the commit index and the ballots in RaftNode
core.FSMCallerImpl | d3c3c9f5157d | RaftNode.hasApplyCapacity and the order of the callbacks in Applier
core.ReadOnlyServiceImpl | d943351a458c | its early shutdown in RaftNode.completeInit
core.Replicator | 7037672e7399 | the fields and methods in ReplicatorMonitor, LearnerPromotion and ByteLimitedRaftOptions
core.ReplicatorGroupImpl | 86d18c78d426 | RaftNode.listReplicators
storage.impl.LogManagerImpl | 0b6bea714d84 | RaftNode.appendAll and AppendRequests
storage.snapshot.SnapshotExecutorImpl | 1d5b91741922 | RaftNode.handleInstallSnapshot
util.ThreadId | 649a698c3ed0 | the lock in ByteLimitedRaftOptions
util.ThreadPoolsFactory | c76cee951051 | GroupPool
util.Utils | ab4664470767 | the pool sizes in LibrarySetup
NodeManager | 5c31c085bb6e | LibrarySetup.registerNode
""")
  void classHasTheReviewedDigest(String className, String digestPrefix, String dependentCode)
      throws Exception {
    String path = "/com/alipay/sofa/jraft/" + className.replace('.', '/') + ".class";
    try (InputStream input = getClass().getResourceAsStream(path)) {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(input.readAllBytes());
      assertThat(HexFormat.of().formatHex(digest))
          .as("%s has changed; review %s", className, dependentCode)
          .startsWith(digestPrefix);
    }
  }
}
