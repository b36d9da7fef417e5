package dev.factd.consensus;

import java.io.IOException;

/** A capture has released its records to save memory. The caller may take a new one. */
public final class SnapshotAbandonedException extends IOException {
  private static final long serialVersionUID = 1;

  public SnapshotAbandonedException() {
    super("the records changed faster than their capture was written, and filled its memory");
  }
}
