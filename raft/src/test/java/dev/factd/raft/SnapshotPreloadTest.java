package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.SnapshotPreloader;
import dev.factd.consensus.StateMachine;
import dev.factd.raft.storage.GroupStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotPreloadTest {
  private final List<String> events = new CopyOnWriteArrayList<>();
  private BooleanSupplier idleStep = () -> false;
  private TestCluster cluster;

  @BeforeEach
  void stopNodeZeroWithASnapshot(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
    cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(10_000);
    cluster.startVoters();
    cluster.commitUntilLogIsCompacted(0);
    cluster.crashNodes(0);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void replicaInstallsThePreloadedSnapshot() throws IOException {
    restartNodeZero(host -> host.preloadSnapshot(cluster.groupId, this::decodeSnapshot));

    assertThat(events).containsExactly("decoded", "installed");
  }

  @Test
  void openingEndsTheIdleSteps() throws IOException {
    AtomicLong stepCount = new AtomicLong();
    idleStep = () -> stepCount.incrementAndGet() > 0;

    restartNodeZero(
        host -> {
          preloadAndWait(host);
          await().until(() -> stepCount.get() > 1);
        });

    assertThat(events).containsExactly("decoded", "installed");
  }

  @Test
  void replicaReadsItsSnapshotAfterAFailedIdleStep() throws IOException {
    idleStep =
        () -> {
          events.add("failed");
          throw new IllegalStateException("injected");
        };

    restartNodeZero(
        host -> {
          preloadAndWait(host);
          await().until(() -> events.contains("failed"));
        });

    assertThat(events).containsExactly("decoded", "failed", "discarded");
  }

  @Test
  void replicaReadsItsSnapshotAfterAFailedPreload() throws IOException {
    restartNodeZero(
        host ->
            host.preloadSnapshot(
                cluster.groupId,
                _ -> {
                  events.add("failed");
                  throw new IOException("injected");
                }));

    assertThat(events).containsExactly("failed");
  }

  @Test
  void quarantineDiscardsThePreloadedSnapshot() throws IOException {
    restartNodeZero(
        host -> {
          preloadAndWait(host);
          host.quarantineGroup(cluster.groupId);
        });

    await().untilAsserted(() -> assertThat(events).containsExactly("decoded", "discarded"));
  }

  @Test
  void replicaWithADamagedLogDiscardsThePreloadedSnapshot() throws IOException {
    Files.delete(cluster.getGroupDirectory(0).resolve("term"));

    restartNodeZero(this::preloadAndWait);

    assertThat(events).containsExactly("decoded", "discarded");
  }

  @Test
  void groupWithoutFilesHasNothingToPreload() throws IOException {
    GroupStorage.delete(cluster.getDataDirectory(0), cluster.groupId);

    restartNodeZero(host -> host.preloadSnapshot(cluster.groupId, this::decodeSnapshot));

    assertThat(events).isEmpty();
  }

  private void preloadAndWait(RaftHost host) {
    host.preloadSnapshot(cluster.groupId, this::decodeSnapshot);
    await().until(() -> events.contains("decoded"));
  }

  /** Returns once the node has exactly the committed values. */
  private void restartNodeZero(Consumer<RaftHost> beforeOpen) throws IOException {
    TestNode node = cluster.createNode(0);
    beforeOpen.accept(node.consensus);
    cluster.openGroup(0, node);
    cluster.waitForConvergence();
  }

  private SnapshotPreloader.DecodedState decodeSnapshot(InputStream input) throws IOException {
    byte[] state = input.readAllBytes();
    events.add("decoded");
    return new SnapshotPreloader.DecodedState() {
      @Override
      public boolean runIdleStep() {
        if (events.contains("installed")) {
          events.add("step after the installation");
        }
        return idleStep.getAsBoolean();
      }

      @Override
      public void installInto(StateMachine stateMachine) {
        events.add("installed");
        try {
          stateMachine.readSnapshot(new ByteArrayInputStream(state), Runnable::run).run();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public void discard() {
        events.add("discarded");
      }
    };
  }
}
