package dev.factd.bench.partition;

import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.HistorySplitter;
import dev.factd.checker.history.Partitioning;
import java.util.Arrays;
import java.util.List;

/**
 * Tells which partition needs the writes of an evidence record. Per-item evidence is written too
 * often for every partition to hold its history. Immutable.
 */
final class EvidenceReaders {
  private final int[] partitionsByRecord;

  EvidenceReaders(Graph graph, Partitioning partitioning) {
    partitionsByRecord = new int[graph.getRecordCount()];
    Arrays.fill(partitionsByRecord, HistorySplitter.ALL_PARTITIONS);
    for (Family records : graph.getEvidenceFamilies()) {
      List<FactFunctionModel> readers =
          graph.getFunctions().stream().filter(function -> function.readsFrom(records)).toList();
      if (graph.getFunctions().stream().noneMatch(function -> function.switchesOn(records))
          && readers.stream().allMatch(reader -> isStaticLeaf(graph, reader))) {
        Arrays.fill(
            partitionsByRecord,
            records.firstId(),
            records.getEndId(),
            HistorySplitter.NO_PARTITION);
        readers.forEach(reader -> addReader(reader, partitioning));
      }
    }
  }

  /** Returns the only such partition, or one of the two constants of {@link HistorySplitter}. */
  int findPartition(int evidence) {
    return evidence < partitionsByRecord.length
        ? partitionsByRecord[evidence]
        : HistorySplitter.ALL_PARTITIONS;
  }

  /** No other fact's check evaluates such a fact, and its inputs depend on no value. */
  private static boolean isStaticLeaf(Graph graph, FactFunctionModel function) {
    return graph.getFunctions().stream().noneMatch(other -> other.readsFrom(function.getFamily()))
        && graph.getEvidenceFamilies().stream().noneMatch(function::switchesOn);
  }

  private void addReader(FactFunctionModel reader, Partitioning partitioning) {
    for (int fact = reader.getFamily().firstId(); fact < reader.getFamily().getEndId(); fact++) {
      int owner = partitioning.getRangeOwner(partitioning.getRange(fact));
      for (int reference : reader.listStaticInputs(fact)) {
        if (reference >= 0 && partitionsByRecord[reference] != owner) {
          partitionsByRecord[reference] =
              partitionsByRecord[reference] == HistorySplitter.NO_PARTITION
                  ? owner
                  : HistorySplitter.ALL_PARTITIONS;
        }
      }
    }
  }
}
