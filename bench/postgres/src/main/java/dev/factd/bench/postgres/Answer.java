package dev.factd.bench.postgres;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.sql.SQLException;
import java.util.List;

/** The result of one lookup on the primary. */
record Answer(int fact, long version, long digest, boolean isValid) {
  /** OFFSET 0 keeps the subquery an index probe. */
  private static final String SELECT_SQL =
      """
      SELECT id, version, value, NOT EXISTS (SELECT FROM repair_queue WHERE fact_id = f.id OFFSET 0)
      FROM fact f WHERE id =
      """;

  private static final String SINGLE_SQL = SELECT_SQL + "?";
  private static final String BATCH_SQL = SELECT_SQL + "ANY (?)";

  /** Looks up the facts in one statement, which returns one row for duplicate keys. */
  static Int2ObjectMap<Answer> lookUpFacts(Session session, StaticGraph graph, int[] facts)
      throws SQLException {
    Session.RowMapper<Answer> mapper =
        row ->
            new Answer(
                row.getInt(1),
                row.getLong(2),
                graph.decodeDigest(~row.getInt(1), row.getBytes(3)),
                row.getBoolean(4));
    List<Answer> rows =
        facts.length == 1
            ? session.queryRows(SINGLE_SQL, mapper, facts[0])
            : session.queryRows(BATCH_SQL, mapper, (Object) facts);
    Int2ObjectMap<Answer> answers = new Int2ObjectOpenHashMap<>(rows.size());
    rows.forEach(answer -> answers.put(answer.fact(), answer));
    return answers;
  }
}
