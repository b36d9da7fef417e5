package dev.factd.bench.report;

import dev.factd.bench.graph.Graph;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Workload;
import dev.factd.protocol.Topology;
import java.nio.file.Path;

/** What {@link TrafficAnalysis} reads from a finished run, in real time or in virtual time. */
public interface MeasuredRun {
  Workload getWorkload();

  Graph getGraph();

  Topology getTopology();

  Measurements getMeasurements();

  /** Returns the interval in which the workload's traffic was scheduled. */
  Interval getWindow();

  /** Returns the directory that contains the sample files. */
  Path getHistoryDirectory();
}
