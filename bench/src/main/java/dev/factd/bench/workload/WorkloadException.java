package dev.factd.bench.workload;

/** The workload is malformed or cannot run. The message names the field and the cause. */
public final class WorkloadException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public WorkloadException(String message) {
    super(message);
  }
}
