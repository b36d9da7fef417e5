package dev.factd.core.repair.input;

/** The closure segments of an input cannot be copied to the reading shard now. */
public final class ImportRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isTemporary;

  ImportRefusedException(boolean isTemporary) {
    super(null, null, false, false);
    this.isTemporary = isTemporary;
  }

  /** Whether the import waits only for the log, or for the next memory reports. */
  public boolean isTemporary() {
    return isTemporary;
  }
}
