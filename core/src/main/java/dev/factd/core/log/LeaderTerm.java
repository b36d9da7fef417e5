package dev.factd.core.log;

import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.index.ReplicaIndex;
import dev.factd.core.root.EvidenceTable;
import java.util.SplittableRandom;

/**
 * The shard's data and log during one term of leadership. Only {@code loop} uses them.
 *
 * @param encoder logs the dictionary words of the records that it writes
 */
public record LeaderTerm(
    int shard,
    long number,
    TermLoop loop,
    EvidenceTable evidence,
    FactStore store,
    ReplicaIndex index,
    LeaderLog log,
    RecordEncoder encoder,
    SplittableRandom random) {}
