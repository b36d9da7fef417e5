package dev.factd.simulation.runtime;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.core.api.EventLoop;
import dev.factd.transport.RouteTable;
import dev.factd.transport.incarnation.IncarnationTable;
import java.util.List;

/** Routes the messages of one run of a node with the production {@link RouteTable}. */
final class NodeRouter implements RouteTable.Links {
  final IncarnationTable incarnations;
  private final Network network;
  private final int nodeId;
  private final EventLoop loop;
  private final RouteTable routes = new RouteTable(this);

  /** The node probes and forwards only while {@code loop} runs. */
  NodeRouter(Network network, int nodeId, EventLoop loop, IncarnationTable incarnations) {
    this.incarnations = incarnations;
    this.network = network;
    this.nodeId = nodeId;
    this.loop = loop;
  }

  void repeatTicks() {
    routes.tick();
    loop.schedule(RouteTable.TICK_MILLIS * MILLISECOND, this::repeatTicks);
  }

  boolean isSilent(int targetId) {
    return routes.isSilent(targetId);
  }

  void sendMessage(int targetId, int channel, Runnable delivery) {
    sendThrough(routes.selectNextHop(targetId), targetId, channel, delivery);
  }

  private void sendThrough(int nextHopId, int targetId, int channel, Runnable delivery) {
    network.sendOnLink(
        nodeId,
        nextHopId,
        channel,
        () -> {
          NodeRouter nextHop = network.getRouter(nextHopId);
          nextHop.routes.recordDirectMessage(nodeId);
          if (nextHopId == targetId) {
            delivery.run();
          } else {
            nextHop.loop.execute(() -> nextHop.sendThrough(targetId, targetId, channel, delivery));
          }
        });
  }

  @Override
  public void sendProbe(int nextHopId, int targetId, RouteTable.Probe probe) {
    int previousHopId = nextHopId == targetId ? nodeId : nextHopId;
    sendThrough(
        nextHopId,
        targetId,
        Network.PROBE_CHANNEL,
        () -> {
          NodeRouter target = network.getRouter(targetId);
          target.loop.execute(() -> target.routes.receiveProbe(nodeId, previousHopId, probe));
        });
  }

  @Override
  public List<Integer> listRelayIds() {
    return network.listNodeIds().stream().filter(id -> id != nodeId).toList();
  }
}
