-- A write-off no longer ends a file, so it needs no proof that the bytes are gone.

-- Files that are written off. They stay registered, with their remains. A row changes only under its file's hold,
-- and the file is `noted` while it has one.
CREATE TABLE write_offs (
    file     bigint PRIMARY KEY,
    bytes    bigint NOT NULL,
    adler32  bigint NOT NULL,
    at       timestamptz NOT NULL DEFAULT catalogue_now(),
    wanted   boolean NOT NULL DEFAULT false,  -- It has a dataset or a lock again, and so counts as lost.
    datasets bytea NOT NULL  -- Those that it goes back into, packed as in `file_states`.
);
CREATE INDEX write_offs_content ON write_offs (bytes, adler32);
CREATE INDEX write_offs_wanted ON write_offs (file) WHERE wanted;
CREATE INDEX losses_written_off ON losses (file) WHERE outcome = 'written_off';

-- Written-off files that have a good copy again, and are yet to be put back.
CREATE TABLE returned_files (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, file bigint NOT NULL);

ALTER TYPE file_columns ADD ATTRIBUTE written_off bigint[];

-- One pass of each table's index is cheaper than a join, which descends one of them for each file.
CREATE OR REPLACE FUNCTION look_at(wanted bigint[]) RETURNS SETOF file_columns LANGUAGE sql STABLE AS $$
    SELECT ids, scopes, names, sizes, adler32s, owners, states, replicas, locks, datasets, keepers,
        CASE WHEN noted IS NOT NULL THEN ARRAY(SELECT n FROM replica_notes n WHERE n.file = ANY(noted)) END,
        CASE WHEN noted IS NOT NULL THEN ARRAY(SELECT file FROM write_offs WHERE file = ANY(noted)) END
    FROM (SELECT array_agg(file) AS ids, array_agg(replicas) AS replicas, array_agg(locks) AS locks,
              array_agg(datasets) AS datasets, array_agg(file) FILTER (WHERE noted) AS noted
          FROM (SELECT * FROM file_states WHERE file = ANY(wanted) ORDER BY file) sorted) s,
        LATERAL (SELECT array_agg(scope) AS scopes, array_agg(name) AS names, array_agg(bytes) AS sizes,
                     array_agg(adler32) AS adler32s, array_agg(owner) AS owners, array_agg(state) AS states,
                     array_agg(keeper) AS keepers
                 FROM (SELECT * FROM dids WHERE id = ANY(s.ids) ORDER BY id) sorted) d
$$;

ALTER TABLE restores DROP lacked_stores;
ALTER TABLE absences DROP read_at, DROP rotten_as, DROP rotten_since;
