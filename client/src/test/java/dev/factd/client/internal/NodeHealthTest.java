package dev.factd.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FakeCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeHealthTest {
  private final FakeCluster servers = new FakeCluster(1);
  private final Cluster cluster = Cluster.connect(servers.getOptions(0));

  @AfterEach
  void closeAll() {
    cluster.close();
    servers.close();
  }

  private <T> T readNode(Function<NodeConnection, T> reader) {
    return CompletableFuture.supplyAsync(
            () -> reader.apply(cluster.getNodes().get(0)), cluster::execute)
        .join();
  }

  private void waitUntil(Function<NodeConnection, Boolean> condition) throws InterruptedException {
    while (!readNode(condition)) {
      Thread.sleep(5);
    }
  }

  private double getLookupShare(long nanos) {
    return readNode(node -> node.getHealth().getLookupShare(nanos));
  }

  @Test
  void lookupShareOfARestartedNodeGrowsFromItsFirstBarrier() throws Exception {
    waitUntil(NodeConnection::isHealthy);
    assertThat(getLookupShare(System.nanoTime())).isEqualTo(1);

    servers.killNode(0);
    waitUntil(node -> !node.isConnected());
    servers.partitionedIds.add(0);
    servers.restartNode(0);
    waitUntil(NodeConnection::isConnected);
    assertThat(readNode(NodeConnection::isHealthy)).isFalse();
    assertThat(getLookupShare(System.nanoTime())).isZero();

    assertSlowStartAfterHealing();
  }

  @Test
  void lookupShareGrowsAgainAfterAnOutageWithoutADisconnection() throws Exception {
    waitUntil(NodeConnection::isHealthy);

    servers.partitionedIds.add(0);
    waitUntil(
        node -> {
          node.getHealth().sendProbe();
          return node.getHealth().isUnresponsiveFor(TimeUnit.SECONDS.toNanos(1), System.nanoTime());
        });

    assertSlowStartAfterHealing();
  }

  @Test
  void timeoutsGrowUntilASlowNodeAnswersAndShrinkWhenItIsFast() throws Exception {
    waitUntil(node -> cluster.hasTopology());

    servers.topologyDelay = Duration.ofMillis(2_200);
    waitUntil(node -> node.scaleTimeout(1) > 1);
    servers.revision = 101;
    waitUntil(node -> cluster.getTopology().getRevision() == 101);
    assertThat(readNode(node -> node.scaleTimeout(1)).longValue()).isGreaterThan(1);

    servers.topologyDelay = Duration.ZERO;
    waitUntil(node -> node.isConnected() && node.scaleTimeout(1) == 1);
  }

  private void assertSlowStartAfterHealing() throws InterruptedException {
    long beforeNanos = System.nanoTime();
    servers.partitionedIds.remove(0);
    waitUntil(NodeConnection::isHealthy);
    long afterNanos = System.nanoTime();
    assertThat(getLookupShare(beforeNanos + TimeUnit.SECONDS.toNanos(1))).isLessThan(0.21);
    assertThat(getLookupShare(afterNanos + TimeUnit.SECONDS.toNanos(1))).isGreaterThan(0.19);
    assertThat(getLookupShare(afterNanos + TimeUnit.SECONDS.toNanos(5))).isEqualTo(1);
  }
}
