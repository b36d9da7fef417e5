package dev.factd.bench.run;

import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.participant.ParticipantCommand;
import dev.factd.bench.workload.Event;
import dev.factd.launcher.JavaProcess;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers, subscribers and load generators of a run. Local ones are child processes, and remote
 * ones are started by the operator; all connect to the same control socket. Thread-safe.
 */
public final class Participants implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  // Hints for every participant of a large run would saturate the coordinator's link.
  private static final int WORKERS_PER_REVISION = 8;
  private static final int GENERATORS_PER_NOTICE = 2;

  /** One participant, across restarts. */
  private static final class Member {
    final Role role;
    final int index;
    volatile @Nullable JavaProcess process;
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

  /** Returns whether this run starts the participants, and so can pause and kill them. */
  public boolean isLocal() {
    return run.getOptions().listenAddress == null;
  }

  public int getCount(Role role) {
    return (int) findMembers(role).count();
  }

  /** Returns the newest process of a local participant. */
  public JavaProcess getProcess(Role role, int index) {
    return Objects.requireNonNull(getMember(role, index).process);
  }

  /** Sends SIGKILL to a local participant. Does nothing if it was already killed. */
  public synchronized void killProcess(Role role, int index) throws IOException {
    Member member = getMember(role, index);
    ParticipantLink link = member.link;
    if (link != null) {
      link.expectDisconnection();
    }
    member.configured.complete(0L);
    getProcess(role, index).kill();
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
        startProcess(member);
      }
    }
    waitUntilConfigured(member);
  }

  /** Starts the local participants, or lets remote ones join. */
  void startAll() throws IOException {
    listener.start(this::serveConnection);
    if (workerProxy != null) {
      workerProxy.start();
    }
    if (isLocal()) {
      for (Member member : members) {
        startProcess(member);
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
    if (!isLocal()) {
      Message hint = new Message.KnownRevision(revision);
      offerHints(Role.LOAD, hint, Integer.MAX_VALUE);
      offerHints(Role.WORKER, hint, WORKERS_PER_REVISION);
    }
  }

  /** Returns the CPU time of the newest local processes of a role. */
  double sumCpuSeconds(Role role) {
    return findMembers(role)
        .flatMap(member -> Stream.ofNullable(member.process))
        .mapToDouble(JavaProcess::getCpuSeconds)
        .sum();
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
      JavaProcess process = member.process;
      if (process != null) {
        process.kill();
      }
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

  private void startProcess(Member member) throws IOException {
    Path logFile = run.getDirectory().resolve(member.getName() + ".log");
    member.process =
        JavaProcess.builder(ParticipantCommand.class.getName(), logFile)
            .addJvmOptions(run.getOptions().participantJvmOptions)
            .addJvmOptions(
                workerProxy != null && member.role == Role.WORKER
                    ? workerProxy.listJvmOptions()
                    : List.of())
            .addArguments(member.role.toString(), "--coordinator", listener.getAddress().toString())
            .addArguments(run.getOptions().credentials.listArguments())
            .addArguments("--index", Integer.toString(member.index))
            .addArguments("--history-directory", run.getHistoryDirectory().toString())
            .start();
  }

  private void waitUntilConfigured(Member member) throws IOException, InterruptedException {
    while (true) {
      synchronized (this) {
        JavaProcess process = member.process;
        if (member.configured.isDone()) {
          return;
        }
        if (process != null && !process.isAlive()) {
          throw new IOException(member.getName() + " has exited:\n" + process.readLogTail());
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void serveConnection(Socket socket) throws IOException {
    try (Connection connection = new Connection(socket)) {
      Member member;
      try {
        member = admitParticipant(connection, connection.receiveMessage());
      } catch (IOException e) {
        run.printProgress("refused %s: %s", socket.getRemoteSocketAddress(), e);
        return;
      }
      ParticipantLink link = member.link;
      try {
        if (link != null) {
          link.receiveMessages(
              notices -> offerHints(Role.LOAD, notices, GENERATORS_PER_NOTICE),
              cause -> run.printProgress("%s: refused: %s", member.getName(), cause));
        }
      } catch (IOException e) {
        JavaProcess process = member.process;
        throw new IOException(
            "%s has disconnected (%s)\n%s"
                .formatted(member.getName(), e, process == null ? "" : process.readLogTail()),
            e);
      }
    }
  }

  private synchronized Member admitParticipant(Connection connection, Message first)
      throws IOException {
    if (!(first instanceof Message.Hello hello)) {
      throw new IOException("the first message is not Hello");
    }
    Member member =
        findMembers(hello.role())
            .filter(each -> each.link == null && !each.configured.isDone())
            .filter(each -> !isLocal() || each.index == hello.index())
            .findFirst()
            .orElse(null);
    if (member == null) {
      String cause = "The run needs no further " + hello.role() + " process";
      connection.sendMessage(new Message.Refusal(cause));
      throw new IOException(cause);
    }
    var link = new ParticipantLink(member.getName(), connection, run.getHistoryDirectory());
    if (!isLocal()) {
      link.updateClockOffset(hello.sendNanos());
    }
    CompletableFuture<Long> configured = member.configured;
    var _ = link.sendRequest(createConfiguration(member)).thenAccept(configured::complete);
    member.link = link;
    return member;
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
