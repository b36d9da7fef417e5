package dev.factd.bench.run;

import com.google.common.util.concurrent.RateLimiter;
import dev.factd.bench.agent.ChildProcess;
import dev.factd.bench.agent.ProcessControl;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.ProcessAction;
import dev.factd.bench.control.Role;
import dev.factd.bench.participant.ParticipantCommand;
import dev.factd.bench.workload.Event;
import dev.factd.launcher.JavaProcess;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers, subscribers and load generators of a run. They are child processes of this one or of
 * agents, and all connect to the same control socket. Thread-safe.
 */
public final class Participants implements AutoCloseable {
  // Hints for every participant of a large run would saturate the coordinator's link.
  private static final int WORKERS_PER_REVISION = 8;
  private static final int GENERATORS_PER_NOTICE = 2;
  private static final double ANNOUNCED_REVISIONS_PER_SECOND = 200;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** One participant, across restarts. */
  private static final class Member {
    final Role role;
    final int index;
    volatile @Nullable ProcessControl process;
    volatile @Nullable ParticipantLink link;
    volatile CompletableFuture<Long> configured = new CompletableFuture<>();

    Member(Role role, int index) {
      this.role = role;
      this.index = index;
    }

    String getName() {
      return role + "-" + index;
    }
  }

  private final Run run;
  private final ControlListener listener;
  private final List<Member> members = new ArrayList<>();
  private final List<ParticipantLink> agents = new CopyOnWriteArrayList<>();
  private final RateLimiter revisionLimiter = RateLimiter.create(ANNOUNCED_REVISIONS_PER_SECOND);
  private final @Nullable WorkerProxy workerProxy;
  private Message.Settings settings;

  Participants(Run run) throws IOException {
    this.run = run;
    settings = new Message.Settings(false, Map.of(), !isLocal());
    listener = new ControlListener(run);
    workerProxy = isLocal() && needsWorkerProxy(run) ? new WorkerProxy(run::getEndpoints) : null;
    addMembers(Role.WORKER, run.getWorkload().workers().processCount());
    addMembers(Role.SUBSCRIBER, run.getWorkload().subscriberCount());
    addMembers(Role.LOAD, run.getOptions().chooseLoadGeneratorCount(run.getWorkload()));
  }

  /** The proxy adds a hop, so only a run that isolates workers has one. */
  private static boolean needsWorkerProxy(Run run) {
    return run.getOptions().endpoints.isEmpty()
        && (run.getWorkload().isVerification()
            || run.getWorkload().events().stream()
                .anyMatch(Event.IsolateWorkers.class::isInstance));
  }

  WorkerProxy getWorkerProxy() {
    return Objects.requireNonNull(workerProxy);
  }

  /** Returns whether the participants are children of this process. */
  public boolean isLocal() {
    return run.getOptions().listenAddress == null;
  }

  public int getCount(Role role) {
    return (int) findMembers(role).count();
  }

  ProcessControl getProcess(Role role, int index) {
    return Objects.requireNonNull(getMember(role, index).process);
  }

  /** Sends SIGKILL to a participant. Does nothing if it was already killed. */
  public synchronized void killProcess(Role role, int index) throws IOException {
    Member member = getMember(role, index);
    ParticipantLink link = member.link;
    if (link != null) {
      link.expectDisconnection();
    }
    member.configured.complete(0L);
    getProcess(role, index).applyAction(ProcessAction.KILL);
    if (link != null) {
      link.close();
    }
    member.link = null;
  }

  /** Starts a killed participant again, unless it is running, and waits until it has started. */
  public void restartProcess(Role role, int index) throws IOException, InterruptedException {
    Member member = getMember(role, index);
    synchronized (this) {
      if (!getProcess(role, index).isAlive()) {
        member.configured = new CompletableFuture<>();
        getProcess(role, index).applyAction(ProcessAction.START);
      }
    }
    waitUntilConfigured(member);
  }

  /** Starts the local participants, or lets agents join. */
  void startAll() throws IOException {
    listener.start(this::serveConnection);
    if (workerProxy != null) {
      workerProxy.start();
    }
    if (isLocal()) {
      for (Member member : members) {
        startLocalProcess(member);
      }
    } else {
      run.printProgress(
          "waiting on %s for: %d x worker, %d x subscriber, %d x load"
              + " (factd bench join ROLE --coordinator HOST:%d)",
          run.getOptions().listenAddress,
          getCount(Role.WORKER),
          getCount(Role.SUBSCRIBER),
          getCount(Role.LOAD),
          listener.getAddress().getPort());
    }
  }

  void waitUntilAllStarted() throws IOException, InterruptedException {
    for (Member member : members) {
      waitUntilConfigured(member);
    }
  }

  /** Returns when every running participant has applied the change. */
  void setMeasuring(boolean isMeasuring) throws IOException, InterruptedException {
    sumAnswers(
        updateSettings(
            old ->
                new Message.Settings(
                    isMeasuring, old.functionVersions(), old.isForwardingNotices())));
  }

  /** Replaces the workers. Does not wait, because some may be paused. */
  void setFunctionVersion(String function, int version) throws IOException {
    updateSettings(
        old -> {
          Map<String, Integer> versions = new HashMap<>(old.functionVersions());
          versions.put(function, version);
          return new Message.Settings(old.isMeasuring(), versions, old.isForwardingNotices());
        });
  }

  /** Sends the run's current endpoints. Does not wait, because a participant may be busy. */
  synchronized void announceEndpoints() throws IOException {
    sendRequests(members.stream(), new Message.SetEndpoints(run.getEndpoints()));
  }

  /** Sends a request to every participant of a role, and returns the sum of their counts. */
  long requestAll(Role role, Message.Request request) throws IOException, InterruptedException {
    return sumAnswers(sendRequests(findMembers(role), request));
  }

  void requestOne(Role role, int index, Message.Request request)
      throws IOException, InterruptedException {
    sumAnswers(sendRequests(Stream.of(getMember(role, index)), request));
  }

  /** Does not wait for the answer, because the participant may be paused. */
  synchronized void sendToOne(Role role, int index, Message.Request request) throws IOException {
    sendRequests(Stream.of(getMember(role, index)), request);
  }

  /** Tells remote participants of an acknowledged write. Never blocks. */
  void announceRevision(long revision) {
    if (!isLocal() && revisionLimiter.tryAcquire()) {
      Message hint = new Message.KnownRevision(revision);
      offerHints(Role.LOAD, hint, Integer.MAX_VALUE);
      offerHints(Role.WORKER, hint, WORKERS_PER_REVISION);
    }
  }

  /** Returns the CPU time of the local processes of a role. */
  double sumCpuSeconds(Role role) {
    return findMembers(role)
        .mapToDouble(each -> each.process instanceof ChildProcess child ? child.getCpuSeconds() : 0)
        .sum();
  }

  /** Requires that the participants have finished. */
  void finishAgents() throws IOException {
    for (Role role : Role.values()) {
      listLinks(role).forEach(ParticipantLink::expectDisconnection);
    }
    for (ParticipantLink agent : agents) {
      agent.finishAgent();
    }
  }

  /** Sends a request to all of these roles. The future completes with the sum of the counts. */
  CompletableFuture<Long> startRequests(List<Role> roles, Message.Request request)
      throws IOException {
    return combineAnswers(sendRequests(roles.stream().flatMap(this::findMembers), request));
  }

  /** Returns the links of the running participants of a role, by index. */
  List<ParticipantLink> listLinks(Role role) {
    return findMembers(role).flatMap(member -> Stream.ofNullable(member.link)).toList();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    if (workerProxy != null) {
      workerProxy.close();
    }
    for (Member member : members) {
      ParticipantLink link = member.link;
      if (link != null) {
        link.close();
      }
      if (member.process instanceof ChildProcess child) {
        child.close();
      }
    }
    for (ParticipantLink agent : agents) {
      agent.close();
    }
  }

  private void addMembers(Role role, int count) {
    for (int index = 0; index < count; index++) {
      members.add(new Member(role, index));
    }
  }

  private Stream<Member> findMembers(Role role) {
    return members.stream().filter(member -> member.role == role);
  }

  private Member getMember(Role role, int index) {
    return findMembers(role).skip(index).findFirst().orElseThrow();
  }

  private synchronized List<CompletableFuture<Long>> updateSettings(
      UnaryOperator<Message.Settings> update) throws IOException {
    settings = update.apply(settings);
    return sendRequests(members.stream().filter(member -> member.role != Role.LOAD), settings);
  }

  private static List<CompletableFuture<Long>> sendRequests(
      Stream<Member> receivers, Message.Request request) throws IOException {
    List<CompletableFuture<Long>> answers = new ArrayList<>();
    for (ParticipantLink link : receivers.flatMap(each -> Stream.ofNullable(each.link)).toList()) {
      answers.add(link.sendRequest(request));
    }
    return answers;
  }

  private static CompletableFuture<Long> combineAnswers(List<CompletableFuture<Long>> answers) {
    return answers.stream()
        .reduce(
            CompletableFuture.completedFuture(0L), (sum, next) -> sum.thenCombine(next, Long::sum));
  }

  private static long sumAnswers(List<CompletableFuture<Long>> answers)
      throws InterruptedException {
    try {
      return combineAnswers(answers).get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getCause());
    }
  }

  /** Offers the hint to a random group of at most {@code maxReceiverCount} participants. */
  private void offerHints(Role role, Message hint, int maxReceiverCount) {
    int groupCount = Math.max(1, Math.ceilDiv(getCount(role), maxReceiverCount));
    int group = ThreadLocalRandom.current().nextInt(groupCount);
    findMembers(role)
        .filter(member -> member.index % groupCount == group)
        .flatMap(member -> Stream.ofNullable(member.link))
        .forEach(link -> link.offerHint(hint));
  }

  private void startLocalProcess(Member member) throws IOException {
    JavaProcess.Builder builder =
        ParticipantCommand.describeProcess(
                member.role,
                member.index,
                listener.getAddress(),
                run.getOptions().credentials,
                run.getDirectory(),
                run.getHistoryDirectory())
            .addJvmOptions(run.getOptions().participantJvmOptions);
    if (workerProxy != null && member.role == Role.WORKER) {
      builder.addJvmOptions(workerProxy.listJvmOptions());
    }
    ChildProcess child = new ChildProcess(builder);
    member.process = child;
    child.applyAction(ProcessAction.START);
  }

  private void waitUntilConfigured(Member member) throws IOException, InterruptedException {
    while (!member.configured.isDone()) {
      if (member.process instanceof ChildProcess child) {
        Optional<String> failure = child.pollFailure();
        if (failure.isPresent()) {
          throw new IOException(member.getName() + " " + failure.get());
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void serveConnection(Socket socket) throws IOException {
    try (Connection connection = new Connection(socket)) {
      Message first;
      try {
        first = connection.receiveMessage();
      } catch (IOException e) {
        run.printProgress("refused %s: %s", socket.getRemoteSocketAddress(), e);
        return;
      }
      switch (first) {
        case Message.Hello hello -> serveParticipant(connection, hello);
        case Message.OfferParticipants offer -> serveAgent(connection, offer);
        case Message.OfferNode offer when run.getNodes() instanceof RemoteNodes nodes ->
            nodes.serveAgent(connection, offer.nodeId());
        default -> refuseConnection(connection, "no " + first.getClass().getSimpleName());
      }
    }
  }

  private void refuseConnection(Connection connection, String need) {
    run.printProgress("refused a process: the run needs %s", need);
    try {
      connection.sendMessage(new Message.Refusal("The run needs " + need));
    } catch (IOException _) {
      // The process has ended already, as one that was killed during its start.
    }
  }

  private void serveAgent(Connection connection, Message.OfferParticipants offer)
      throws IOException {
    var agent = new ParticipantLink("agent", connection, run.getHistoryDirectory());
    if (!assignMembers(agent, offer)) {
      refuseConnection(connection, "no further " + offer.role() + " process");
      return;
    }
    try {
      agent.receiveMessages(
          message -> {
            throw message instanceof Message.ProcessFailure failure
                ? new IOException(offer.role() + "-" + failure.index() + " " + failure.cause())
                : ParticipantLink.createUnexpectedMessageException(message);
          });
    } finally {
      agent.expectDisconnection();
    }
  }

  /** Returns false if every member of the role has a process already. */
  private synchronized boolean assignMembers(ParticipantLink agent, Message.OfferParticipants offer)
      throws IOException {
    List<Member> assigned =
        findMembers(offer.role())
            .filter(member -> !isLocal() && member.process == null)
            .limit(Math.max(0, offer.processCount()))
            .toList();
    for (Member member : assigned) {
      RemoteProcess process = new RemoteProcess(agent, member.index);
      member.process = process;
      var _ = process.startAction(ProcessAction.START);
    }
    return !assigned.isEmpty() && agents.add(agent);
  }

  private void serveParticipant(Connection connection, Message.Hello hello) throws IOException {
    ParticipantLink link = admitParticipant(connection, hello);
    if (link == null) {
      refuseConnection(connection, "no further " + hello.role() + " process");
      return;
    }
    Member member = getMember(hello.role(), hello.index());
    try {
      link.receiveMessages(
          message -> {
            switch (message) {
              case Message.KnownNotices _ -> offerHints(Role.LOAD, message, GENERATORS_PER_NOTICE);
              case Message.LookupFailure failure ->
                  run.printProgress("%s: refused: %s", member.getName(), failure.cause());
              default -> throw ParticipantLink.createUnexpectedMessageException(message);
            }
          });
    } catch (IOException e) {
      String logTail = member.process instanceof ChildProcess child ? child.readLogTail() : "";
      throw new IOException(
          "%s has disconnected (%s)\n%s".formatted(member.getName(), e, logTail), e);
    }
  }

  private synchronized @Nullable ParticipantLink admitParticipant(
      Connection connection, Message.Hello hello) throws IOException {
    Member member =
        findMembers(hello.role())
            .filter(each -> each.link == null && !each.configured.isDone())
            .filter(each -> each.process != null && each.index == hello.index())
            .findFirst()
            .orElse(null);
    if (member == null) {
      return null;
    }
    var link = new ParticipantLink(member.getName(), connection, run.getHistoryDirectory());
    if (!isLocal()) {
      link.updateClockOffset(hello.sendNanos());
    }
    CompletableFuture<Long> configured = member.configured;
    var _ = link.sendRequest(createConfiguration(member)).thenAccept(configured::complete);
    member.link = link;
    return link;
  }

  private Message.Configure createConfiguration(Member member) {
    List<Message.Burst> bursts = new ArrayList<>();
    List<String> rolloutFunctions = new ArrayList<>();
    for (Event event : run.getWorkload().events()) {
      if (event instanceof Event.LookupBurst burst) {
        bursts.add(new Message.Burst(burst.atSeconds(), burst.durationSeconds(), burst.lookups()));
      } else if (event instanceof Event.RolloutFunction rollout) {
        rolloutFunctions.add(rollout.facts());
      }
    }
    return new Message.Configure(
        member.index,
        getCount(member.role),
        isLocal() ? Run.COORDINATOR_CLOCK_ID : members.indexOf(member) + 1,
        run.getEndpoints(),
        run.getWorkload().withEvents(List.of()),
        bursts,
        rolloutFunctions,
        settings);
  }
}
