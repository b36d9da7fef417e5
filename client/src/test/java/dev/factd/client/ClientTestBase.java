package dev.factd.client;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test a fake cluster of three nodes, and closes the clients that it creates. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ClientTestBase {
  final FakeCluster cluster = new FakeCluster(3);
  private final List<FactdClient> clients = new ArrayList<>();

  FactdClient connectClient() {
    return connectClient(cluster.getOptions(0));
  }

  FactdClient connectPinnedClient() {
    return connectClient(cluster.getOptions(0).withPinned(true));
  }

  FactdClient connectClient(ClientOptions options) {
    FactdClient client = FactdClient.connect(options);
    clients.add(client);
    return client;
  }

  static <R> void completeCall(FakeEndpoint.Exchange<?, R> exchange, R response) {
    exchange.respond(response);
    exchange.responses().onCompleted();
  }

  @AfterEach
  void closeAll() {
    clients.forEach(FactdClient::closeWithoutFlush);
    cluster.close();
  }
}
