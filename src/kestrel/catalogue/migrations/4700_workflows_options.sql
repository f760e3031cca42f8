ALTER TABLE rules ADD ignore_availability boolean NOT NULL DEFAULT false, ADD tenths smallint NOT NULL DEFAULT 0;

CREATE OR REPLACE FUNCTION post_guards() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'rules'::regclass AND tgname = 'guard') THEN
        CREATE TRIGGER guard AFTER UPDATE ON dids FOR EACH ROW WHEN (NEW.kind <> 'file')
        EXECUTE FUNCTION guard_shared_row('id', 'keeper');
        CREATE TRIGGER guard AFTER UPDATE ON collections FOR EACH ROW EXECUTE FUNCTION guard_shared_row('id');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON links FOR EACH ROW EXECUTE FUNCTION guard_shared_row('child');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON rules FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did', 'shortfall', 'announced', 'stuck_since', 'was', 'completed', 'tenths');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON clashes FOR EACH ROW EXECUTE FUNCTION guard_shared_row('rule');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON placements FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('dataset');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON erasures FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON queued_orders FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did');
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'rules'::regclass AND tgname = 'guard') THEN
        CREATE OR REPLACE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON rules FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did', 'shortfall', 'announced', 'stuck_since', 'was', 'completed', 'tenths');
    END IF;
END $$;
