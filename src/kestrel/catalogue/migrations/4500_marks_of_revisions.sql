ALTER TABLE this_cell ADD mark bigint NOT NULL DEFAULT 0, ADD follows bigint NOT NULL DEFAULT 0;
ALTER TABLE grid_changes ADD mark bigint NOT NULL DEFAULT 0, ADD follows bigint NOT NULL DEFAULT 0;

CREATE OR REPLACE FUNCTION note_grid_change() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    was jsonb;
    becomes jsonb;
BEGIN
    IF current_setting('kestrel.following', true) = 'on' OR NOT EXISTS (SELECT FROM cells) THEN
        RETURN NULL;
    END IF;
    was := to_jsonb(OLD) - coalesce(TG_ARGV, '{}');
    becomes := to_jsonb(NEW) - coalesce(TG_ARGV, '{}');
    IF was = becomes OR (TG_TABLE_NAME = 'settings' AND coalesce(was, becomes) ->> 'key' = 'check.following') THEN
        RETURN NULL;
    ELSIF (SELECT id FROM this_cell) <> 0 THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('only cell 0 may change %s', TG_TABLE_NAME);
    END IF;
    IF current_setting('kestrel.revising', true) IS DISTINCT FROM 'on' THEN
        PERFORM set_config('kestrel.revising', 'on', true) FROM grid_version FOR UPDATE;
        -- The first comes after every serial of the time when there was one cell.
        PERFORM enter_revision(coalesce(nullif(revision, 0), nextval('orders_and_rights') >> 32) + 1) FROM this_cell;
        UPDATE this_cell SET follows = mark, mark = uuid_hash_extended(gen_random_uuid(), 0);
    END IF;
    INSERT INTO grid_changes (revision, relation, was, becomes, mark, follows)
    SELECT revision, TG_TABLE_NAME, was, becomes, mark, follows FROM this_cell;
    RETURN NULL;
END $$;
