-- An input reference is an evidence id, or the bitwise complement of a fact id.
CREATE TABLE evidence (
    version bigint NOT NULL,
    id      int PRIMARY KEY,
    value   bytea NOT NULL
) WITH (fillfactor = 90);

-- input_references and input_versions are the forward edges, with the versions that the commit read.
-- The fillfactor leaves space for heap-only tuple updates.
CREATE TABLE fact (
    version          bigint NOT NULL,
    id               int PRIMARY KEY,
    value            bytea NOT NULL,
    input_references int[] NOT NULL,
    input_versions   bigint[] NOT NULL
) WITH (fillfactor = 85);

-- Reverse edges. They are static: this schema does not support a workload's switch_on.
CREATE TABLE dependency (
    input_reference int NOT NULL,
    fact_id         int NOT NULL,
    PRIMARY KEY (input_reference, fact_id)
);

-- A fact is STALE if and only if it has a row here, so marking does not rewrite fact rows.
CREATE TABLE repair_queue (
    lease_token      bigint NOT NULL DEFAULT 0,
    lease_expires_at timestamptz NOT NULL DEFAULT '-infinity',
    fact_id          int PRIMARY KEY
) WITH (fillfactor = 50, vacuum_truncate = off, autovacuum_vacuum_scale_factor = 0,
        autovacuum_vacuum_threshold = 100000, autovacuum_vacuum_insert_threshold = -1);

CREATE SEQUENCE lease_token_sequence;

-- One row per commit transaction, with one notice per array element.
CREATE TABLE outbox (
    transaction_id xid8 PRIMARY KEY DEFAULT pg_current_xact_id(),
    fact_ids       int[] NOT NULL,
    versions       bigint[] NOT NULL
);

CREATE TABLE subscriber (
    id                  int PRIMARY KEY,
    next_transaction_id xid8 NOT NULL
);

-- Updates evidence records and marks their transitive dependents in the same transaction.
-- The traversal does not stop at STALE facts: it resets their lease_token, which rejects every
-- commit whose inputs were read before this write. Rows are locked in ascending fact_id order,
-- as in the commit statement, to prevent deadlocks.
--
-- Returns a row per record. A dependent's commit reflects this write if and only if its transaction
-- id is at least next_transaction_id: earlier commits ended before the marking did.
CREATE FUNCTION write_evidence(evidence_ids int[], new_values bytea[])
RETURNS TABLE (evidence_id int, new_version bigint, next_transaction_id bigint) LANGUAGE plpgsql AS $$
DECLARE
    frontier int[] := evidence_ids;
    affected_ids int[] := '{}';
    queued_ids int[];
    max_input_fact_id int := ~(SELECT min(input_reference) FROM dependency);
BEGIN
    UPDATE evidence SET version = version + 1, value = s.value
    FROM unnest(evidence_ids, new_values) s (id, value) WHERE evidence.id = s.id;
    WHILE cardinality(frontier) > 0 LOOP
        frontier := ARRAY(SELECT fact_id FROM dependency WHERE input_reference = ANY (frontier));
        affected_ids := affected_ids || frontier;
        frontier := ARRAY(SELECT ~id FROM unnest(frontier) id WHERE id <= max_input_fact_id);
    END LOOP;
    affected_ids := ARRAY(SELECT DISTINCT id FROM unnest(affected_ids) id ORDER BY id);
    IF cardinality(affected_ids) < 10000 THEN
        PERFORM pg_advisory_xact_lock_shared(1);
    ELSE
        -- A plain INSERT takes half the time of ON CONFLICT. The lock excludes other inserters.
        PERFORM pg_advisory_xact_lock(1);
        queued_ids := ARRAY(SELECT fact_id FROM repair_queue WHERE fact_id = ANY (affected_ids) ORDER BY fact_id);
        INSERT INTO repair_queue (fact_id)
        SELECT id FROM unnest(affected_ids) id WHERE id NOT IN (SELECT unnest(queued_ids));
        affected_ids := queued_ids;
    END IF;
    INSERT INTO repair_queue (fact_id) SELECT unnest(affected_ids)
    ON CONFLICT (fact_id) DO UPDATE SET lease_token = 0, lease_expires_at = '-infinity';
    RETURN QUERY SELECT id, version, pg_snapshot_xmax(pg_current_snapshot())::text::bigint
                 FROM evidence WHERE id = ANY (evidence_ids);
END $$;
