package dev.factd.worker;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import dev.factd.client.PermanentException;
import dev.factd.client.internal.Keys;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs a function for one lease and tracks its reads. One slot thread owns it. */
final class LeaseContext implements FactContext {

  /** Up to this count of inputs, a linear search is faster than building an index. */
  private static final int MAX_UNINDEXED_COUNT = 8;

  private static final int MAX_READ_KEY_COUNT = 4096;
  private static final int MAX_DEFINITION_BYTES = Limits.MAX_REQUEST_BYTES / 8;

  private final Task task;
  private final BiFunction<Task, ReadRequest, ReadResponse> reader;
  private final RerunPolicy rerunPolicy;
  private final Thread ownerThread = Thread.currentThread();
  private final List<Input> inputs;
  private final BitSet readIndexes = new BitSet();

  /** The lock of this object guards changes of this set and of {@code inputs} during a run. */
  private final Set<Integer> readOrder = new LinkedHashSet<>();

  /** The positions in {@code readOrder} at which a call of {@link #readInputs} began to add. */
  private final BitSet batchStarts = new BitSet();

  /** Covers the first {@code indexedCount} inputs. */
  private final Map<InputKey, Integer> indexesByKey = new HashMap<>();

  /** Those of the current call of {@link #readOrDefineFacts}, by key. */
  private Map<String, Definition> definitionsByKey = Map.of();

  private int indexedCount;
  private @Nullable LeaseEndedError abortError;
  private boolean isFinished;

  LeaseContext(
      Task task, BiFunction<Task, ReadRequest, ReadResponse> reader, RerunPolicy rerunPolicy) {
    this.task = task;
    this.reader = reader;
    this.rerunPolicy = rerunPolicy;
    inputs = task.inputs;
  }

  /** Fills in the task's computation fields. */
  void runFunction(FactFunction function) {
    if (task.lease.getNeedsStartConfirmation() && !confirmStart()) {
      task.kind = Attempt.Kind.ABORTED;
      task.computeEndNanos = System.nanoTime();
      return;
    }
    Result.Builder result;
    task.readBatches = this::listReadBatches;
    task.computeStartNanos = System.nanoTime();
    task.runStartNanos = task.computeStartNanos;
    try {
      ByteString value = requireNonNull(function.compute(this), "the function returned null");
      checkState(
          value.size() <= Limits.MAX_VALUE_BYTES,
          "the value has %s bytes; the limit is %s",
          value.size(),
          Limits.MAX_VALUE_BYTES);
      result = task.createResult(ResultKind.RESULT_KIND_COMMIT).setValue(value);
      task.kind = Attempt.Kind.COMMIT;
    } catch (Throwable error) {
      result =
          task.createResult(ResultKind.RESULT_KIND_FAIL)
              .setFailureMessage(
                  abortError == null ? FailureReporter.reportFailure(getKey(), error) : "");
      task.kind = Attempt.Kind.FAIL;
    }
    task.runStartNanos = 0;
    task.computeEndNanos = System.nanoTime();
    isFinished = true;
    if (abortError != null) {
      task.kind = Attempt.Kind.ABORTED;
    } else {
      task.result =
          result
              .addAllUnreadIndexes(getUnreadIndexes())
              .addAllReadOrder(
                  Ordering.<Integer>natural().isOrdered(readOrder) ? Set.of() : readOrder)
              .setComputeMicros(
                  TimeUnit.NANOSECONDS.toMicros(task.computeEndNanos - task.computeStartNanos));
    }
  }

  /**
   * Waits until the server has recorded the start of the run. Returns false if the lease has ended.
   */
  private boolean confirmStart() {

    Outcome outcome = reader.apply(task, createReadRequest().build()).getOutcome();
    if (outcome != Outcome.OUTCOME_ACCEPTED) {
      task.abortOutcome = outcome;
    }
    return outcome == Outcome.OUTCOME_ACCEPTED;
  }

  private ReadRequest.Builder createReadRequest() {
    return ReadRequest.newBuilder()
        .setShard(task.id.shard())
        .setTerm(task.id.term())
        .setCounter(task.id.counter());
  }

  /** Asks for the first of {@code keys}, as many as the size of their definitions allows. */
  private ReadRequest createReadRequest(List<InputKey> keys) {
    ReadRequest.Builder request = createReadRequest().addAllUnreadIndexes(getUnreadIndexes());
    int definitionBytes = 0;
    for (int index = 0; index < keys.size() && definitionBytes < MAX_DEFINITION_BYTES; index++) {
      request.addKeys(keys.get(index));
      Definition definition = definitionsByKey.get(keys.get(index).getKey());
      if (definition != null) {
        request.addDefinitions(definition);
        definitionBytes += definition.getSerializedSize();
      }
    }
    return request.build();
  }

  @Override
  public String getKey() {
    return task.lease.getKey();
  }

  @Override
  public ByteString getParameters() {
    return task.lease.getParameters();
  }

  @Override
  public FencingToken getToken() {
    return FencingToken.newBuilder().setTerm(task.id.term()).setCounter(task.id.counter()).build();
  }

  @Override
  public void setAttachment(Object attachment) {
    task.attachment = attachment;
  }

  @Override
  public List<Input> readInputs(List<InputKey> keys) {
    checkOwnerThread();
    if (abortError != null) {
      throw abortError;
    }
    Set<InputKey> missingKeys = new LinkedHashSet<>();
    for (InputKey key : keys) {
      int index = findIndex(key);
      if (index < 0) {
        missingKeys.add(validateKey(key));
      } else {
        readIndexes.set(index);
      }
    }
    fetchInputs(List.copyOf(missingKeys));
    return recordReads(keys);
  }

  @Override
  public List<ByteString> readOrDefineFacts(List<Definition> definitions) {
    checkOwnerThread();
    definitionsByKey = new HashMap<>();
    try {
      for (Definition definition : definitions) {
        checkArgument(
            definition.getSerializedSize() <= MAX_DEFINITION_BYTES,
            "the definition of '%s' has more than %s bytes",
            definition.getKey(),
            MAX_DEFINITION_BYTES);
        definitionsByKey.putIfAbsent(definition.getKey(), definition);
      }
      return FactContext.super.readOrDefineFacts(definitions);
    } finally {
      definitionsByKey = Map.of();
    }
  }

  private void checkOwnerThread() {
    checkState(
        Thread.currentThread().equals(ownerThread) && !isFinished,
        "only the function's own thread may read inputs, and only until the function returns");
  }

  private synchronized List<List<Input>> listReadBatches() {
    List<List<Input>> batches = new ArrayList<>();
    int position = 0;
    for (int index : readOrder) {
      if (batchStarts.get(position++)) {
        batches.add(new ArrayList<>());
      }
      batches.get(batches.size() - 1).add(inputs.get(index));
    }
    return batches;
  }

  private synchronized List<Input> recordReads(List<InputKey> keys) {
    batchStarts.set(readOrder.size());
    List<Input> foundInputs = new ArrayList<>(keys.size());
    for (InputKey key : keys) {
      int index = findIndex(key);
      readOrder.add(index);
      foundInputs.add(inputs.get(index));
    }
    return foundInputs;
  }

  private static InputKey validateKey(InputKey key) {
    String error = Keys.findError(key.getKey());
    if (error != null) {
      throw new PermanentException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, error);
    }
    checkArgument(
        key.getKind() == KeyKind.KEY_KIND_EVIDENCE || key.getKind() == KeyKind.KEY_KIND_FACT,
        "input '%s' must be evidence or a fact, got %s",
        key.getKey(),
        key.getKind());
    return key;
  }

  private void fetchInputs(List<InputKey> keys) {
    int fetchedCount = 0;
    while (fetchedCount < keys.size()) {
      ReadRequest request =
          createReadRequest(
              keys.subList(fetchedCount, Math.min(keys.size(), fetchedCount + MAX_READ_KEY_COUNT)));
      if (rerunPolicy.shouldDeferRead(task)) {
        task.deferredRead = request;
        throw abortRun("the function runs again when its inputs have arrived");
      }
      ReadResponse response = reader.apply(task, request);
      if (response.getOutcome() != Outcome.OUTCOME_ACCEPTED) {
        task.abortOutcome = response.getOutcome();
        throw abortRun("the lease ended with " + response.getOutcome());
      }
      readIndexes.set(inputs.size(), inputs.size() + response.getInputsCount());
      synchronized (this) {
        inputs.addAll(response.getInputsList());
      }
      fetchedCount += response.getInputsCount();
    }
  }

  private LeaseEndedError abortRun(String message) {
    abortError = new LeaseEndedError(message);
    return abortError;
  }

  /** Returns the index of the first input with this key, or -1. */
  private int findIndex(InputKey key) {
    if (inputs.size() <= MAX_UNINDEXED_COUNT) {
      for (int index = 0; index < inputs.size(); index++) {
        Input input = inputs.get(index);
        if (input.getKindValue() == key.getKindValue() && input.getKey().equals(key.getKey())) {
          return index;
        }
      }
      return -1;
    }
    for (; indexedCount < inputs.size(); indexedCount++) {
      Input input = inputs.get(indexedCount);
      indexesByKey.putIfAbsent(
          InputKey.newBuilder().setKind(input.getKind()).setKey(input.getKey()).build(),
          indexedCount);
    }
    return indexesByKey.getOrDefault(key, -1);
  }

  private List<Integer> getUnreadIndexes() {
    List<Integer> indexes = new ArrayList<>();
    for (int index = readIndexes.nextClearBit(0);
        index < inputs.size();
        index = readIndexes.nextClearBit(index + 1)) {
      indexes.add(index);
    }
    return indexes;
  }
}
