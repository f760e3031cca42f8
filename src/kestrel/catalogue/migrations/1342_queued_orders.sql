-- A DID's other orders. Each ends its rules when its time comes, and one takes over if the erasure's own lapses.
-- They change only under the lock of the erasure's row.
CREATE TABLE queued_orders (
    did      bigint NOT NULL,
    serial   bigint NOT NULL,
    account  integer NOT NULL,
    giver    integer NOT NULL,
    person   text,
    cause    text NOT NULL,
    held_at  integer,
    due      timestamptz NOT NULL,
    timed_at timestamptz NOT NULL,
    begun    boolean NOT NULL,
    PRIMARY KEY (did, serial)
);
CREATE INDEX queued_orders_due ON queued_orders (due) WHERE NOT begun;

CREATE VIEW all_orders AS
SELECT did, serial, account, giver, person, cause, held_at, due, timed_at, stage::text <> 'scheduled' AS begun, asked_at
FROM erasures UNION ALL SELECT *, timed_at FROM queued_orders;

INSERT INTO queued_orders SELECT d.did, d.serial, d.account, d.giver, d.person, d.cause, d.held_at, d.due, d.timed_at, false
FROM erasures e, jsonb_populate_record(NULL::erasures, e.displaced) d WHERE e.displaced IS NOT NULL AND e.stage::text <> 'final';
ALTER TABLE erasures DROP displaced;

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
        EXECUTE FUNCTION guard_shared_row('did');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON queued_orders FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did');
    END IF;
    RETURN NULL;
END $$;

DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'rules'::regclass AND tgname = 'guard') THEN
        CREATE OR REPLACE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON erasures FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did');
        CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON queued_orders FOR EACH ROW
        EXECUTE FUNCTION guard_shared_row('did');
    END IF;
END $$;

-- A file that is kept now was saved from its dataset's erasure for good.
INSERT INTO withdrawn_orders SELECT did, serial FROM erasures e WHERE cause = 'with its dataset'
    AND (EXISTS (SELECT FROM contents WHERE file = e.did) OR EXISTS (
        SELECT FROM rules r WHERE r.did = e.did AND NOT r.ended
            AND NOT EXISTS (SELECT FROM drain_moves m WHERE (m.file, m.rule) = (r.did, r.id))));
