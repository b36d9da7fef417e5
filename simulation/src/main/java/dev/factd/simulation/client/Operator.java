package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Adds spare nodes, and removes and replaces random members. A request follows the response to the
 * previous one, without waiting for the replicas to move. Independently, it splits shards.
 */
public final class Operator {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final ClientTransport transport;
  private int nextSpareId;
  private boolean isStopped;
  private int shardCount;

  public Operator(SimulatedCluster cluster, ClientTransport transport) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.transport = transport;
    this.shardCount = cluster.getSettings().shardCount();
    this.nextSpareId = cluster.getSettings().nodeCount();
  }

  public void start() {
    if (cluster.getSettings().spareNodeCount() > 0) {
      scheduleRequest();
    }
  }

  /** Raises the shard count at random times, up to 9 shards. */
  public void startSplits() {
    scheduler.schedule(
        scheduler.drawExponential(700 * MILLISECOND),
        () -> {
          if (!isStopped && shardCount < 8) {
            shardCount += scheduler.getRandom().nextInt(1, 3);
            ChangeMembershipRequest request =
                ChangeMembershipRequest.newBuilder().setShardCount(shardCount).build();
            transport.retryCall(api -> api.changeMembership(request), _ -> startSplits());
          }
        });
  }

  public void stop() {
    isStopped = true;
  }

  private void scheduleRequest() {
    scheduler.schedule(scheduler.drawExponential(500 * MILLISECOND), this::sendRequest);
  }

  /** A late duplicate is rightly refused if a later request has removed the node that it adds. */
  private void retryRequest(ChangeMembershipRequest request) {
    transport.retryCall(
        api ->
            api.changeMembership(request)
                .exceptionallyCompose(
                    error ->
                        request.hasAdd()
                                && !cluster.getMemberIds().contains(request.getAdd().getId())
                            ? new CompletableFuture<>()
                            : CompletableFuture.failedFuture(error)),
        _ -> scheduleRequest());
  }

  private void sendRequest() {
    if (isStopped) {
      return;
    }
    List<Integer> memberIds = cluster.getMemberIds();
    boolean hasSpare = nextSpareId < cluster.getNodes().size();
    boolean hasSurplus = memberIds.size() > cluster.getSettings().replicaCount();
    boolean isAdding = hasSpare && (!hasSurplus || scheduler.drawBoolean(0.6));
    ChangeMembershipRequest.Builder builder = ChangeMembershipRequest.newBuilder();
    if (isAdding ? scheduler.drawBoolean(0.5) : hasSurplus) {
      Integer removedId = scheduler.drawElement(memberIds);
      builder.setRemove(removedId);
      memberIds.remove(/* element */ removedId);
    }
    if (isAdding) {
      String zone = scheduler.drawElement(List.of("", "a", "a", "b"));
      builder.setAdd(ClusterSettings.createNodeInfo(nextSpareId).toBuilder().setZone(zone));
      memberIds.add(nextSpareId++);
    }
    if (builder.hasAdd() || builder.hasRemove()) {
      retryRequest(builder.build());
    }
  }
}
