package dev.factd.bench.control;

import java.util.Locale;

/** The kinds of process that take part in a run, beside the coordinator and the nodes. */
public enum Role {
  WORKER,
  SUBSCRIBER,
  LOAD;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
