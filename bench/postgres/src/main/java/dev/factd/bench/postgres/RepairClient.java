package dev.factd.bench.postgres;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The batched statements of the claim, read and commit path. Owned by one thread. */
final class RepairClient {
  /** The ids from firstId to endId - 1 whose block of 1,024 ids belongs to {@code partition}. */
  record Range(int firstId, int endId, int partitionCount, int partition) {}

  private record Input(int reference, long version, long digest) {}

  private static final String CLAIM_SQL =
      """
      UPDATE repair_queue SET lease_token = (SELECT nextval('lease_token_sequence')),
             lease_expires_at = now() + ? * interval '1 ms'
      WHERE fact_id = ANY (ARRAY(
          SELECT fact_id FROM repair_queue
          WHERE fact_id >= ? AND fact_id < ? AND (fact_id >> 10) % ? = ? AND lease_expires_at < now()
          ORDER BY fact_id LIMIT ? FOR UPDATE SKIP LOCKED))
      RETURNING fact_id, lease_token
      """;

  /** Runs in one snapshot. A STALE input has a further row, with version -1. */
  private static final String READ_SQL =
      """
      SELECT id, version, value FROM evidence WHERE id = ANY (?)
      UNION ALL SELECT ~id, version, value FROM fact WHERE id = ANY (?)
      UNION ALL SELECT ~fact_id, -1, ''::bytea FROM repair_queue WHERE fact_id = ANY (?)
      """;

  /** width_bucket is a binary search in the sorted ids; IS TRUE makes the IN a hashed subplan. */
  private static final String COMMIT_SQL =
      """
      WITH accepted AS (
          DELETE FROM repair_queue
          WHERE fact_id = ANY (?) AND lease_token = (?::bigint[])[width_bucket(fact_id, ?::int[])]
            AND lease_expires_at > clock_timestamp()
          RETURNING fact_id),
      updated AS (
          UPDATE fact f SET version = f.version + 1, value = s.value, input_versions =
              (?::bigint[])[s.first_index : s.first_index + cardinality(f.input_references) - 1]
          FROM unnest(?::int[], ?::bytea[], ?::int[]) s (id, value, first_index)
          WHERE f.id = s.id AND (s.id IN (SELECT fact_id FROM accepted)) IS TRUE
          RETURNING f.id, f.version)
      INSERT INTO outbox (fact_ids, versions) SELECT array_agg(id), array_agg(version) FROM updated
      HAVING count(*) > 0 RETURNING cardinality(fact_ids)
      """;

  private final Session session;
  private final StaticGraph graph;

  RepairClient(Session session, StaticGraph graph) {
    this.session = session;
    this.graph = graph;
  }

  /** Leases the STALE facts of {@code range} with the lowest ids. */
  List<Repair> claimRepairs(Range range, int maxCount, int leaseMillis) throws SQLException {
    return session.queryRows(
        CLAIM_SQL,
        row -> new Repair(row.getInt(1), row.getLong(2), graph.getInputs(row.getInt(1))),
        leaseMillis,
        range.firstId(),
        range.endId(),
        range.partitionCount(),
        range.partition(),
        maxCount);
  }

  /**
   * Sets the unread inputs that are VALID. Inputs may come from different calls, because a write
   * that changes one of them after the claim also resets the lease token.
   */
  void readInputs(List<Repair> repairs) throws SQLException {
    IntSet evidenceIds = new IntOpenHashSet();
    IntSet factIds = new IntOpenHashSet();
    for (Repair repair : repairs) {
      for (int index = 0; index < repair.references.length; index++) {
        int reference = repair.references[index];
        if (!repair.hasInput(index)) {
          (reference < 0 ? factIds : evidenceIds).add(reference < 0 ? ~reference : reference);
        }
      }
    }
    int[] facts = factIds.toIntArray();
    Int2ObjectMap<Input> inputs = new Int2ObjectOpenHashMap<>();
    for (Input input :
        session.queryRows(READ_SQL, this::mapInput, evidenceIds.toIntArray(), facts, facts)) {
      if (input.version() < 0 || !inputs.containsKey(input.reference())) {
        inputs.put(input.reference(), input);
      }
    }
    for (Repair repair : repairs) {
      for (int index = 0; index < repair.references.length; index++) {
        Input input = inputs.get(repair.references[index]);
        if (input != null && input.version() > 0) {
          repair.setInput(index, input.version(), input.digest());
        }
      }
    }
  }

  /** Submits the newest lease of each fact, and returns the number of accepted commits. */
  int commitRepairs(List<Repair> repairs) throws SQLException {
    Map<Integer, Repair> repairsByFact = new TreeMap<>();
    for (Repair repair : repairs) {
      repairsByFact.merge(
          repair.fact,
          repair,
          (first, second) -> first.leaseToken > second.leaseToken ? first : second);
    }
    List<Repair> sorted = List.copyOf(repairsByFact.values());
    int[] ids = sorted.stream().mapToInt(repair -> repair.fact).toArray();
    long[] tokens = sorted.stream().mapToLong(repair -> repair.leaseToken).toArray();
    long[] versions =
        sorted.stream().flatMapToLong(repair -> Arrays.stream(repair.inputVersions)).toArray();
    byte[][] values = sorted.stream().map(Repair::getValue).toArray(byte[][]::new);
    int[] firstIndexes = new int[ids.length];
    int nextIndex = 1;
    for (int index = 0; index < ids.length; index++) {
      firstIndexes[index] = nextIndex;
      nextIndex += sorted.get(index).references.length;
    }
    List<Integer> counts =
        session.queryRows(
            COMMIT_SQL,
            row -> row.getInt(1),
            ids,
            tokens,
            ids,
            versions,
            ids,
            values,
            firstIndexes);
    return counts.isEmpty() ? 0 : counts.getFirst();
  }

  private Input mapInput(ResultSet row) throws SQLException {
    return new Input(
        row.getInt(1), row.getLong(2), graph.decodeDigest(row.getInt(1), row.getBytes(3)));
  }
}
