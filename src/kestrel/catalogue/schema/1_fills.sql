-- What a migration has left to be done while the cluster serves. See catalogue/filling.

CREATE TABLE fills (
    id         integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,  -- They are done in this order, but those that protect come first.
    name       text NOT NULL UNIQUE,  -- Of the index, or of one of `backfills.ALL`.
    relation   text NOT NULL,
    definition text,  -- An index's, from after its table's name.
    protects   boolean NOT NULL DEFAULT false,  -- Nothing in this cell expires, is erased or is deleted meanwhile.
    after      bigint NOT NULL DEFAULT -1,  -- The last key that a backfill has passed.
    rows       bigint NOT NULL DEFAULT 0
);
CREATE TRIGGER changed BEFORE INSERT OR DELETE ON fills EXECUTE FUNCTION raise_grid_version();

-- Where there is nothing to go through, it is done already.
CREATE FUNCTION fill_later(name text, relation regclass, protects boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('INSERT INTO fills (name, relation, protects) SELECT $1, $2, $3 WHERE EXISTS (SELECT FROM %s)', relation)
    USING name, relation::text, protects;
END $$;

-- A small table gets it at once.
CREATE FUNCTION index_later(name text, relation regclass, definition text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_relation_size(relation) < 8e6 THEN
        EXECUTE format('CREATE INDEX %I ON %s %s', name, relation, definition);
    ELSE
        INSERT INTO fills (name, relation, definition) VALUES (name, relation::text, definition);
    END IF;
END $$;
