-- For a catalogue on a PostgreSQL that Kestrel does not run, and so cannot see being restored. See db/own_server.py.

-- It has one row there, and none elsewhere. A run is one start of a server with one load of the tables.
CREATE TABLE own_server (
    line        uuid NOT NULL DEFAULT gen_random_uuid(),  -- Begins anew when the operator settles a doubt.
    run         text NOT NULL,
    former_run  text,  -- Null if nothing can vouch for it any more.
    last_tx     xid8,  -- The last transaction with events that this run began with.
    last_moment timestamptz,  -- And the catalogue's clock then.
    ahead       boolean NOT NULL DEFAULT false  -- It has transaction ids that this server has yet to give out.
);

CREATE FUNCTION server_run() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()), oid, 'own_server'::regclass::oid)
    FROM pg_database WHERE datname = current_database() $$;

CREATE FUNCTION last_tx_with_events() RETURNS xid8 LANGUAGE sql STABLE AS $$
    SELECT greatest((SELECT max(tx) FROM event_batches), trimmed_tx) FROM feed $$;

CREATE FUNCTION has_future_ids() RETURNS boolean LANGUAGE sql AS $$
    SELECT (pg_current_xact_id() < greatest(last_tx_with_events(),
        (SELECT max(greatest(after_tx, pg_snapshot_xmax(added_in))) FROM webhooks),
        (SELECT max(made_by) FROM reservations))) IS TRUE $$;

-- Comes before any other work of a connection. The arguments are the furthest that its process or machine has seen.
CREATE FUNCTION enter_own_server(seen_line uuid, seen_run text, seen_tx xid8, seen_moment timestamptz,
    OUT doubt text, OUT ahead boolean) LANGUAGE plpgsql AS $$
DECLARE
    own own_server;
    was text;
BEGIN
    SELECT * INTO own FROM own_server FOR UPDATE;
    was := coalesce((SELECT value FROM settings WHERE key = 'deletion.doubt'), '');
    doubt := was;
    IF own.run <> server_run() THEN
        UPDATE own_server o SET run = server_run(), former_run = CASE WHEN was = '' THEN o.run END,
            last_tx = CASE WHEN was = '' THEN last_tx_with_events() ELSE o.last_tx END,
            last_moment = (SELECT moment FROM clock), ahead = o.ahead OR has_future_ids()
        RETURNING * INTO own;
        doubt := coalesce(nullif(was, ''), 'unknown');
    END IF;
    IF seen_line = own.line THEN
        -- A server can go back without a start, as when a snapshot has its memory too.
        IF seen_tx > (CASE seen_run WHEN own.run THEN last_tx_with_events() ELSE own.last_tx END) THEN
            doubt := 'behind';
        -- One that left long before the former run's end cannot tell whether this is its end, or a backup's.
        ELSIF doubt = 'unknown' AND seen_run = own.former_run AND seen_moment >= own.last_moment - interval '15 seconds' THEN
            doubt := '';
        END IF;
    END IF;
    IF doubt <> was THEN
        INSERT INTO settings VALUES ('deletion.doubt', doubt) ON CONFLICT (key) DO UPDATE SET value = excluded.value;
    END IF;
    ahead := own.ahead;
END $$;

-- One row: when this line of the catalogue began, by a founding, a restore or the operator's word on a doubt.
-- A commit that was acknowledged on an earlier line may be missing. See db/acknowledged.py.
CREATE TABLE present_line (began timestamptz NOT NULL);

-- Any token may have been revoked, and root's password given up, in what the catalogue lacks.
CREATE FUNCTION shut_all_out() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE access_version SET version = gen_random_uuid();
    DELETE FROM tokens;
    -- No password fits it.
    UPDATE identities SET password_hash = concat('$argon2id$v=19$m=19456,t=2,p=1$', repeat('A', 22), '$', repeat('A', 43))
    WHERE name = 'root';
    RETURN NULL;
END $$;

CREATE TRIGGER behind AFTER INSERT OR UPDATE ON settings FOR EACH ROW
WHEN (NEW.key = 'deletion.doubt' AND NEW.value = 'behind') EXECUTE FUNCTION shut_all_out();
