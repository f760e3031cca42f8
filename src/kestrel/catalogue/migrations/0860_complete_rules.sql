-- Rules that are complete already are not announced. The first default spares their rows from being written.
ALTER TABLE rules ADD notify text NOT NULL DEFAULT 'N', ADD meta text, ADD completed boolean NOT NULL DEFAULT true;
ALTER TABLE rules ALTER completed SET DEFAULT false;
ALTER TABLE stirred ADD collection bigint;

CREATE OR REPLACE FUNCTION post_guards() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'rules'::regclass AND tgname = 'guard') THEN
        CREATE TRIGGER guard AFTER UPDATE ON dids FOR EACH ROW WHEN (NEW.kind <> 'file')
        EXECUTE FUNCTION guard_shared_row('id', 'keeper');
        CREATE TRIGGER guard AFTER UPDATE ON collections FOR EACH ROW EXECUTE FUNCTION guard_shared_row('id');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON links FOR EACH ROW EXECUTE FUNCTION guard_shared_row('child');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON rules FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did', 'shortfall', 'announced', 'stuck_since', 'was', 'completed');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON clashes FOR EACH ROW EXECUTE FUNCTION guard_shared_row('rule');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON placements FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('dataset');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON erasures FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did', 'displaced');
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'rules'::regclass AND tgname = 'guard') THEN
        CREATE OR REPLACE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON rules FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did', 'shortfall', 'announced', 'stuck_since', 'was', 'completed');
    END IF;
END $$;

UPDATE rules SET completed = false WHERE announced <> 'OK';
UPDATE rules SET completed = false WHERE completed
    AND did IN (SELECT ancestor FROM above(ARRAY(SELECT id FROM collections WHERE open UNION SELECT did FROM pending)));

-- Whether a collection and all beneath it are closed. Being stable, it reads its caller's snapshot.
CREATE FUNCTION all_closed(top bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM beneath(top) b WHERE (SELECT open FROM collections WHERE id = b.did));
END $$;

-- A rule can become complete though none of its locks changes: when something beneath it closes, or leaves.
CREATE FUNCTION stir_above_closed() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO stirred (rules, collection) VALUES ('{}', NEW.id);
    RETURN NULL;
END $$;

CREATE TRIGGER closed AFTER UPDATE ON collections FOR EACH ROW WHEN (OLD.open AND NOT NEW.open)
EXECUTE FUNCTION stir_above_closed();

CREATE FUNCTION stir_above_unlinked() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO stirred (rules, collection) SELECT '{}', parent FROM ended GROUP BY parent;
    RETURN NULL;
END $$;

CREATE TRIGGER unlinked AFTER DELETE ON links REFERENCING OLD TABLE AS ended
    FOR EACH STATEMENT EXECUTE FUNCTION stir_above_unlinked();
