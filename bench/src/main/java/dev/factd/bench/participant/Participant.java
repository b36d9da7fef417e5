package dev.factd.bench.participant;

import dev.factd.bench.client.Credentials;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.graph.Graph;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A participant's side of the control protocol. The calling thread executes requests, and a
 * receiver thread applies hints meanwhile.
 */
final class Participant {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_QUEUED_REQUEST_COUNT = 1024;

  private final Connection connection;
  private final Role role;
  private final Path directory;
  private final boolean isRemote;
  private final Credentials credentials;
  private final RemoteKnowledge knowledge;
  private final AtomicBoolean hasBackpressure = new AtomicBoolean();
  private final BlockingQueue<Message> requests =
      new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT);

  Participant(
      Connection connection, Role role, Path directory, boolean isRemote, Credentials credentials) {
    this.credentials = credentials;
    this.connection = connection;
    this.role = role;
    this.directory = directory;
    this.isRemote = isRemote;
    knowledge = new RemoteKnowledge(isRemote && role == Role.LOAD);
  }

  void runUntilFinished(int index) throws Exception {
    connection.sendMessage(new Message.Hello(role, index, System.nanoTime()));
    Thread.ofPlatform().daemon().name("bench-control").start(this::receiveMessages);
    if (isRemote) {
      Thread.ofPlatform().daemon().name("bench-heartbeat").start(this::sendHeartbeats);
    }
    Message.Configure configuration = (Message.Configure) takeRequest();
    RoleContext context =
        new RoleContext(
            configuration,
            new Graph(configuration.workload()),
            new AtomicReference<>(credentials.createClientOptions(configuration.endpoints())),
            directory,
            knowledge,
            connection);
    Message.Request request = configuration.settings();
    try (RoleHandler handler = createHandler(context)) {
      while (!(request instanceof Message.Stop)) {
        long count =
            switch (request) {
              case Message.DefineFacts define ->
                  new BulkRequests(context).defineFacts(define, hasBackpressure::get);
              case Message.ReadFinalFacts _ -> new BulkRequests(context).recordFinalFacts();
              case Message.SetEndpoints(List<String> endpoints) -> {
                context.latestClientOptions().set(credentials.createClientOptions(endpoints));
                yield 0;
              }
              default -> handler.handleRequest(request);
            };
        request = answerAndTakeRequest(count);
      }
    }
    try (RoleHandler handler =
        new HistoryDelivery(context, directory.resolveSibling("partition"))) {
      while (!(request instanceof Message.Finish)) {
        request = answerAndTakeRequest(handler.handleRequest(request));
      }
    }
    connection.sendMessage(new Message.Done(0));
    // Closing with unread hints would reset the connection, and could discard that answer.
    requests.take();
  }

  private Message.Request answerAndTakeRequest(long count)
      throws IOException, InterruptedException {
    connection.sendMessage(new Message.Done(count));
    return takeRequest();
  }

  private RoleHandler createHandler(RoleContext context) throws IOException {
    return switch (role) {
      case WORKER -> new WorkerHandler(context);
      case SUBSCRIBER -> new SubscriberHandler(context);
      case LOAD -> new LoadHandler(context);
    };
  }

  private Message.Request takeRequest() throws IOException, InterruptedException {
    Message message = requests.take();
    if (message instanceof Message.Refusal refusal) {
      throw new IOException(refusal.cause());
    }
    return (Message.Request) message;
  }

  private void receiveMessages() {
    try {
      while (true) {
        switch (connection.receiveMessage()) {
          case Message.ClockOffset offset -> knowledge.setClockOffsetNanos(offset.offsetNanos());
          case Message.Backpressure backpressure -> hasBackpressure.set(backpressure.isActive());
          case Message.KnownRevision known -> knowledge.addRevision(known.revision());
          case Message.KnownNotices known -> knowledge.addNotices(known.facts(), known.versions());
          case Message other -> requests.add(other);
        }
      }
    } catch (IOException e) {
      requests.add(new Message.Refusal("The connection to the coordinator has ended: " + e));
    }
  }

  private void sendHeartbeats() {
    try {
      while (true) {
        connection.sendMessage(new Message.Heartbeat(System.nanoTime()));
        Thread.sleep(HEARTBEAT_INTERVAL);
      }
    } catch (IOException | InterruptedException _) {
      // The receiver thread reports the end of the connection.
    }
  }
}
