package dev.factd.bench.calls;

/** One row of the table: a call, a description of its input, and the least work that it needs. */
record Call(String name, String input, Floors.Work work, Timer.Action action) {}
