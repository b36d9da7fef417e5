package dev.factd.core.repair;

import dev.factd.core.repair.input.InputBuffer;
import dev.factd.core.repair.input.InputWait;
import dev.factd.core.repair.input.ResolvedInput;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import org.jspecify.annotations.Nullable;

/** A worker's read that has no response yet. It keeps the inputs that have arrived. */
final class PendingRead {
  final ReadRequest request;

  /** The inputs of the request's first keys. */
  final InputBuffer inputs = new InputBuffer(ReadResponse.INPUTS_FIELD_NUMBER);

  /** When an input last arrived, or the read last waited for its worker. */
  long progressNanos;

  /** The open requests to the leaders of input facts. */
  @Nullable InputWait wait;

  /** The index of the key with which {@link #wait} begins. */
  int waitStartIndex;

  PendingRead(ReadRequest request, long now) {
    this.request = request;
    this.progressNanos = now;
  }

  void addInput(ResolvedInput input, long now) {
    inputs.addInput(input);
    progressNanos = now;
  }

  /** Whether the response has all keys, or has reached its size limit. */
  boolean isComplete() {
    return inputs.getCount() == request.getKeysCount() || inputs.isFull();
  }

  void closeWait() {
    if (wait != null) {
      wait.close();
      wait = null;
    }
  }
}
