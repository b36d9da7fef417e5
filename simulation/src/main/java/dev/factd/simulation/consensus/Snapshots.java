package dev.factd.simulation.consensus;

import com.google.protobuf.ByteString;
import dev.factd.consensus.StateMachine;
import dev.factd.core.table.WorkCounter;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes captured states to memory. */
public final class Snapshots {
  private Snapshots() {}

  /** Closes {@code capture}. */
  public static ByteString writeSnapshot(StateMachine.Snapshot capture) {
    ByteString.Output output = ByteString.newOutput();
    // A real node does this on a disk thread.
    WorkCounter.measureSteps(() -> writeSnapshot(capture, output));
    return output.toByteString();
  }

  private static void writeSnapshot(StateMachine.Snapshot capture, ByteString.Output output) {
    try (capture) {
      capture.writeTo(output);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
