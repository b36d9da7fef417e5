package dev.factd.bench.run;

import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.partition.PartitionClients;
import dev.factd.checker.CheckResult;
import dev.factd.checker.Checker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Brings the participants' files to the processes that check them. Owned by the run's thread. */
final class HistoryCollector {
  private static final List<Role> ALL_ROLES = List.of(Role.values());

  private final Run run;
  private final Participants participants;

  HistoryCollector(Run run) {
    this.run = run;
    participants = run.getParticipants();
  }

  /** Ends the participants, and returns when all their files are in the history directory. */
  void collectAllFiles() throws IOException, InterruptedException, ExecutionException {
    requestAll(new Message.Stop());
    run.finishNodeAgents();
    if (!participants.isLocal()) {
      requestAll(new Message.UploadFiles(true));
    }
    finishParticipants();
  }

  /**
   * Ends the participants and collects only their samples. Each worker checks one partition of the
   * facts, and this process checks the evidence, all of whose events are its own.
   */
  CheckResult checkOnWorkers() throws IOException, InterruptedException, ExecutionException {
    requestAll(new Message.Stop());
    run.getHistory().flush();
    run.finishNodeAgents();
    run.printProgress("sending the history to the workers; the cluster is no longer needed");
    participants.requestAll(Role.WORKER, new Message.OpenPartition());
    List<ParticipantLink> workers = participants.listLinks(Role.WORKER);
    List<Message.PartitionAddress> addresses =
        workers.stream().map(ParticipantLink::getPartitionAddress).toList();
    CompletableFuture<Long> sent =
        participants.startRequests(ALL_ROLES, new Message.SendHistory(addresses));
    CompletableFuture<Long> uploaded =
        participants.startRequests(ALL_ROLES, new Message.UploadFiles(false));
    PartitionClients.sendHistory(run.getHistoryDirectory(), addresses, run.getGraph());
    sent.get();
    run.printProgress("checking the history on %d workers", workers.size());
    CompletableFuture<Long> checked =
        participants.startRequests(List.of(Role.WORKER), new Message.CheckPartition(addresses));
    CheckResult evidenceResult =
        Checker.checkEvidenceOnly(run.getHistoryDirectory(), run.getGraph());
    checked.get();
    uploaded.get();
    finishParticipants();
    return workers.stream()
        .map(ParticipantLink::getPartitionResult)
        .reduce(evidenceResult, CheckResult::combine);
  }

  private void finishParticipants() throws IOException, InterruptedException, ExecutionException {
    requestAll(new Message.Finish());
    participants.finishAgents();
  }

  private void requestAll(Message.Request request)
      throws IOException, InterruptedException, ExecutionException {
    participants.startRequests(ALL_ROLES, request).get();
  }
}
