package dev.factd.core.repair.input;

import dev.factd.core.memory.MemoryAdmission;

/** The closure segments of an input cannot be copied to the reading shard now. */
public final class ImportRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient MemoryAdmission.Refusal refusal;

  ImportRefusedException(MemoryAdmission.Refusal refusal) {
    super(null, null, false, false);
    this.refusal = refusal;
  }

  /** See {@link MemoryAdmission.Refusal}. */
  public boolean isTemporary() {
    return refusal.isTemporary();
  }

  public String getReason() {
    return refusal.reason();
  }
}
