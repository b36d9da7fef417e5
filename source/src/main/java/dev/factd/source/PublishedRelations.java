package dev.factd.source;

/**
 * Replaces pg_partition_tree and pg_publication_tables. Those wait for a lock on every partition or
 * published table, so one open TRUNCATE would stop the whole source.
 */
final class PublishedRelations {
  /**
   * Follows {@code WITH RECURSIVE input(root, publication)}. It defines {@code tree}, the root and
   * its partitions, and {@code published}, those whose changes the stream has under their own oids.
   */
  static final String EXPRESSION =
      """
      tree(oid) AS (
        SELECT root::oid FROM input
        UNION SELECT inhrelid FROM tree, pg_inherits JOIN pg_class child ON child.oid = inhrelid
          WHERE inhparent = tree.oid AND child.relispartition AND NOT inhdetachpending),
      published(oid, attnames, rowfilter) AS (
        SELECT c.oid,
          ARRAY(SELECT a.attname FROM pg_attribute a
                WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
                  AND coalesce(a.attnum = ANY (own.prattrs::int2[]), a.attgenerated = ''
                    OR (a.attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 's'))
                ORDER BY a.attnum),
          own.prqual
        FROM input
          JOIN pg_publication p ON p.pubname = input.publication
          JOIN pg_class c ON c.oid = ANY (ARRAY(SELECT oid FROM tree))
          -- A published schema overrides a table's column list and row filter.
          LEFT JOIN pg_publication_rel own ON own.prpubid = p.oid AND own.prrelid = c.oid
            AND NOT EXISTS (SELECT FROM pg_publication_namespace
                            WHERE pnpubid = p.oid AND pnnspid = c.relnamespace)
          CROSS JOIN LATERAL (
            SELECT array_agg(m.oid) FILTER (WHERE p.puballtables OR r.oid IS NOT NULL OR s.oid IS NOT NULL),
              count(r.oid)
            FROM pg_class m
              LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = m.oid
              LEFT JOIN pg_publication_namespace s ON s.pnpubid = p.oid AND s.pnnspid = m.relnamespace
            WHERE m.oid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)) || c.oid)
          ) members(oids, named_count)
        -- If a publication of all tables names one, that can only be an exception.
        WHERE oids IS NOT NULL AND NOT (p.puballtables AND named_count > 0)
          AND (NOT p.pubviaroot OR oids = ARRAY[c.oid]))
      """;

  private PublishedRelations() {}
}
