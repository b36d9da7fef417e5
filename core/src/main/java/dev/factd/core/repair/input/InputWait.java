package dev.factd.core.repair.input;

import com.google.common.collect.Iterables;
import dev.factd.core.fact.InputRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The input facts that one task or one read waits for. It waits for one at a time, in order. */
public final class InputWait {
  private final InputSubscriber subscriber;
  private final Runnable onChange;
  private final List<RequestedInput> inputs = new ArrayList<>(2);
  private int blockerIndex;
  private boolean isAwaited;
  private @Nullable Runnable batchListener;

  /** {@code onChange} runs when the status of the input that {@link #advance} returned changes. */
  public InputWait(InputSubscriber subscriber, boolean isAwaited, Runnable onChange) {
    this.subscriber = subscriber;
    this.isAwaited = isAwaited;
    this.onChange = onChange;
    subscriber.updateWaitCounts(1, 0);
  }

  /** Requests an input. With {@code needsStatus}, its leader answers even if it is PENDING. */
  public void addInput(InputRef ref, int readLevel, boolean needsStatus) {
    inputs.add(subscriber.acquireInput(ref, isAwaited, readLevel, needsStatus));
    subscriber.updateWaitCounts(0, 1);
  }

  /** Moves on to the next input that is not delivered and {@code isNeeded}, and returns it. */
  public @Nullable RequestedInput advance(Predicate<RequestedInput> isNeeded) {
    for (; blockerIndex < inputs.size(); blockerIndex++) {
      RequestedInput input = inputs.get(blockerIndex);
      if (!input.isDelivered() && isNeeded.test(input)) {
        input.addListener(onChange);
        return input;
      }
    }
    return null;
  }

  /** Returns the input that {@link #advance} returned last. */
  public RequestedInput getBlocker() {
    return inputs.get(blockerIndex);
  }

  public List<RequestedInput> getInputs() {
    return inputs;
  }

  /** {@code listener} runs at the next change of each input. */
  public void setBatchListener(Runnable listener) {
    batchListener = listener;
    inputs.forEach(input -> input.addListener(listener));
  }

  public boolean hasBatchListener() {
    return batchListener != null;
  }

  public void removeBatchListener() {
    if (batchListener != null) {
      inputs.forEach(input -> input.removeListener(batchListener));
      batchListener = null;
    }
  }

  /** Call only while the wait has a blocker. */
  public void removeDeliveredInputs() {
    RequestedInput blocker = getBlocker();
    int previousCount = inputs.size();
    inputs.removeIf(RequestedInput::isDelivered);
    subscriber.updateWaitCounts(0, inputs.size() - previousCount);
    blockerIndex = inputs.indexOf(blocker);
  }

  public boolean areAllDelivered() {
    return Iterables.all(inputs, RequestedInput::isDelivered);
  }

  /** Passes the start or the end of a lookup's wait on to the inputs. */
  public void setAwaited(boolean isNowAwaited) {
    if (isAwaited != isNowAwaited) {
      isAwaited = isNowAwaited;
      inputs.forEach(input -> subscriber.updateUsers(input, 0, isNowAwaited ? 1 : -1));
    }
  }

  /** Cancels the requests that nothing else uses. Call it once. */
  public void close() {
    removeBatchListener();
    subscriber.updateWaitCounts(-1, -inputs.size());
    for (RequestedInput input : inputs) {
      input.removeListener(onChange);
      subscriber.updateUsers(input, -1, isAwaited ? -1 : 0);
    }
  }
}
