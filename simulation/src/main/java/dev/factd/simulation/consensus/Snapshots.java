package dev.factd.simulation.consensus;

import com.google.protobuf.ByteString;
import dev.factd.consensus.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes captured states to memory. */
public final class Snapshots {
  private Snapshots() {}

  /** Closes {@code capture}. */
  public static ByteString writeSnapshot(StateMachine.Snapshot capture) {
    ByteString.Output output = ByteString.newOutput();
    try (capture) {
      capture.writeTo(output);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return output.toByteString();
  }
}
