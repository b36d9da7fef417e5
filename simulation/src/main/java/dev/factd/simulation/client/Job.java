package dev.factd.simulation.client;

import dev.factd.protocol.Input;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.RunStart;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkerHello;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.model.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's side of one lease: it runs the program and builds the lease's messages. */
public final class Job {
  /** Identifies a lease in the whole cluster. */
  public record Id(int shard, long term, long counter) {}

  private final Id id;
  private final Lease lease;
  private final Program program;
  private final int functionVersion;
  private final List<Input> inputs;
  private final BitSet readIndexes = new BitSet();

  public Job(LeaseBatch batch, Lease lease, WorkerHello hello, Catalog catalog) {
    this.id = new Id(batch.getShard(), batch.getTerm(), lease.getCounter());
    this.lease = lease;
    this.program = catalog.getProgram(lease.getParameters());
    this.functionVersion = hello.getFunctions(lease.getFunctionIndex()).getVersion();
    this.inputs = new ArrayList<>(lease.getInputsList());
  }

  public Id getId() {
    return id;
  }

  public String getKey() {
    return lease.getKey();
  }

  public boolean needsStartConfirmation() {
    return lease.getNeedsStartConfirmation();
  }

  public Program getProgram() {
    return program;
  }

  public List<Input> getInputs() {
    return List.copyOf(inputs);
  }

  public void addInputs(List<Input> readInputs) {
    inputs.addAll(readInputs);
  }

  /** Runs the program from its start, as far as the inputs allow. */
  public Program.Result runProgram() {
    return program.run(functionVersion, this::readInput);
  }

  private @Nullable Long readInput(Key key) {
    for (int index = 0; index < inputs.size(); index++) {
      Input input = inputs.get(index);
      if (input.getKind() == key.kind() && input.getKey().equals(key.name())) {
        readIndexes.set(index);
        return Values.decodeRecord(input.getVersion(), input.getValue());
      }
    }
    return null;
  }

  public RunStart createRunStart() {
    return RunStart.newBuilder().setShard(id.shard).setTerm(id.term).setCounter(id.counter).build();
  }

  /** Asks whether the run may start. */
  public WorkRequest createConfirmationRequest() {
    return WorkRequest.newBuilder().addReads(createReadBuilder()).build();
  }

  private ReadRequest.Builder createReadBuilder() {
    return ReadRequest.newBuilder().setShard(id.shard).setTerm(id.term).setCounter(id.counter);
  }

  /** Asks for {@code key}, and for the evidence of the unconditional reads that follow it. */
  public WorkRequest createReadRequest(Key key) {
    ReadRequest.Builder read =
        createReadBuilder().addKeys(key.toInputKey()).addAllUnreadIndexes(getUnreadIndexes());
    List<Key> knownKeys =
        inputs.stream().map(input -> new Key(input.getKind(), input.getKey())).toList();
    program.steps().stream()
        .dropWhile(step -> !step.key().equals(key))
        .takeWhile(step -> step instanceof Program.Read && step.key().isEvidence())
        .map(Program.Step::key)
        .filter(next -> !next.equals(key) && !knownKeys.contains(next))
        .distinct()
        .forEach(next -> read.addKeys(next.toInputKey()));
    return WorkRequest.newBuilder().addReads(read).build();
  }

  /** Builds the commit or the failure report for a finished run. */
  public WorkRequest createResultRequest(Program.Result outcome, boolean isRetry) {
    Result.Builder result = Result.newBuilder().setIsRetry(isRetry);
    if (outcome instanceof Program.Returned returned) {
      result.setKind(ResultKind.RESULT_KIND_COMMIT).setValue(Values.encodeValue(returned.value()));
    } else {
      result.setKind(ResultKind.RESULT_KIND_FAIL).setFailureMessage(outcome.toString());
    }
    return wrapResult(result);
  }

  /** Builds a result without a value. */
  public WorkRequest createResultRequest(ResultKind kind) {
    return wrapResult(Result.newBuilder().setKind(kind));
  }

  private WorkRequest wrapResult(Result.Builder result) {
    result
        .setCounter(id.counter)
        .setFactId(lease.getFactId())
        .addAllUnreadIndexes(getUnreadIndexes())
        .setComputeMicros(program.computeNanos() / 1_000);
    return WorkRequest.newBuilder()
        .addResults(ResultBatch.newBuilder().setShard(id.shard).setTerm(id.term).addResults(result))
        .build();
  }

  private List<Integer> getUnreadIndexes() {
    return IntStream.range(0, inputs.size())
        .filter(index -> !readIndexes.get(index))
        .boxed()
        .toList();
  }
}
