package dev.factd.core.repair.input;

import dev.factd.core.fact.InputList;
import dev.factd.core.table.ByteWriter;

/**
 * Collects the inputs for one message to a worker: their versions for the commit, and their values
 * as fields of that message. Runs on the shard loop.
 */
public final class InputBuffer {
  /** The inputs of one lease or read stop after this size. The worker asks for the rest. */
  public static final int MAX_ATTACHED_BYTES = 2 << 20;

  private final int fieldNumber;
  private final InputList inputs = new InputList();
  private final ByteWriter message = new ByteWriter();
  private int attachedCount;
  private long attachedBytes;

  /** {@code fieldNumber} is that of the inputs in the message. */
  public InputBuffer(int fieldNumber) {
    this.fieldNumber = fieldNumber;
  }

  /** Starts a message of which other values take {@code otherByteCount}. */
  public void reset(int otherByteCount) {
    inputs.clear();
    message.clear();
    attachedCount = 0;
    attachedBytes = otherByteCount;
  }

  /** The message gets the input unless it {@link #isFull}. */
  public void addInput(ResolvedInput input) {
    input.addTo(inputs);
    if (!isFull()) {
      input.writeMessage(message, fieldNumber);
      attachedCount++;
      attachedBytes += input.getByteCount();
    }
  }

  public boolean isFull() {
    return attachedBytes >= MAX_ATTACHED_BYTES;
  }

  /** Returns all added inputs, until the next {@link #reset}. */
  public InputList getInputs() {
    return inputs;
  }

  /** Copies the inputs that the message has. */
  public InputList copyAttachedInputs() {
    return inputs.copyPrefix(attachedCount);
  }

  public int getCount() {
    return inputs.getCount();
  }

  public long getAttachedBytes() {
    return attachedBytes;
  }

  /** Returns the message so far, to which the caller adds the other fields. */
  public ByteWriter getMessage() {
    return message;
  }
}
