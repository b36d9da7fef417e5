package dev.factd.bench.run;

import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.ProcessAction;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.protocol.NodeInfo;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The nodes of {@code --endpoints}, and the agents of those that {@code bench node} runs. */
final class RemoteNodes implements Nodes, Closeable {
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

  private final Run run;
  private final Map<Integer, ParticipantLink> agentsByNode = new ConcurrentHashMap<>();
  private final Map<Integer, Message.NodeUsage> usagesByNode = new ConcurrentSkipListMap<>();

  RemoteNodes(Run run) {
    this.run = run;
  }

  /**
   * Returns when the connection has ended. A lost node or agent fails the run only at its end,
   * because the other nodes carry on, and a run on many machines is costly to repeat.
   */
  void serveAgent(Connection connection, int nodeId) throws IOException {
    var agent = new ParticipantLink("node-" + nodeId, connection, run.getHistoryDirectory());
    if (listMembers().stream().noneMatch(node -> node.getId() == nodeId)
        || agentsByNode.putIfAbsent(nodeId, agent) != null) {
      connection.sendMessage(new Message.Refusal("The run needs no agent for node " + nodeId));
      return;
    }
    try {
      agent.receiveMessages(
          message -> {
            switch (message) {
              case Message.NodeUsage usage -> usagesByNode.put(nodeId, usage);
              case Message.ProcessFailure failure -> reportFailure(nodeId, failure.cause());
              default -> throw ParticipantLink.createUnexpectedMessageException(message);
            }
          });
    } catch (IOException e) {
      agent.close();
      reportFailure(nodeId, "has lost its agent: " + e);
    }
  }

  @Override
  public List<NodeInfo> listMembers() {
    return run.getTopology().getNodesList();
  }

  @Override
  public boolean isControllable() {
    return listMembers().stream().allMatch(node -> agentsByNode.containsKey(node.getId()));
  }

  @Override
  public void applyAction(List<Integer> nodeIds, ProcessAction action) throws IOException {
    List<CompletableFuture<Long>> answers = new ArrayList<>();
    for (int nodeId : nodeIds) {
      ParticipantLink agent = Objects.requireNonNull(agentsByNode.get(nodeId));
      answers.add(agent.sendRequest(new Message.ControlProcess(nodeId, action)));
    }
    answers.forEach(CompletableFuture::join);
  }

  @Override
  public boolean isReady(int nodeId) {
    List<String> endpoints =
        listMembers().stream()
            .filter(node -> node.getId() == nodeId)
            .map(NodeInfo::getClientAddress)
            .toList();
    ClientOptions options = run.getOptions().credentials.createClientOptions(endpoints);
    try (FactdClient client =
        FactdClient.connect(options.withPinned(true).withTimeout(STATUS_TIMEOUT))) {
      return client.getNodeStatus().getIsReady();
    } catch (FactdException _) {
      return false;
    }
  }

  @Override
  public List<Message.NodeUsage> listUsages() {
    return isControllable() ? List.copyOf(usagesByNode.values()) : List.of();
  }

  /** Has the agents kill their nodes and exit. */
  void finishAgents() throws IOException {
    for (ParticipantLink agent : agentsByNode.values()) {
      agent.finishAgent();
    }
  }

  @Override
  public void close() throws IOException {
    for (ParticipantLink agent : agentsByNode.values()) {
      agent.close();
    }
  }

  private void reportFailure(int nodeId, String cause) {
    run.printProgress("node %d %s", nodeId, cause);
    run.getMeasurements().timeouts.add("node " + nodeId + " " + cause);
  }
}
