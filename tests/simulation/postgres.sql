-- These come before pg_catalog in the search path, so the schema and all statements get them in place of the built-in ones.
CREATE SCHEMA simulated;

CREATE FUNCTION simulated.clock_timestamp() RETURNS timestamptz LANGUAGE sql
RETURN timestamptz 'epoch' + pg_read_file('simulated-time', 0, 16)::bigint * interval '1 microsecond';

-- The time at which the transaction first asked.
CREATE FUNCTION simulated.now() RETURNS timestamptz LANGUAGE sql STABLE
RETURN coalesce(
    nullif(current_setting('simulated.now', true), ''), set_config('simulated.now', simulated.clock_timestamp()::text, true)
)::timestamptz;

-- Each session's random() is given a seed.
CREATE FUNCTION simulated.gen_random_uuid() RETURNS uuid LANGUAGE sql RETURN md5(random()::text || random()::text)::uuid;

-- The simulation passes it on to those who listen.
CREATE FUNCTION simulated.pg_notify(channel text, payload text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO 'notify %', channel;
END $$;

-- The server stamps transactions by the real time. Here each seems to have begun a second ago.
CREATE VIEW simulated.pg_stat_activity AS
SELECT pid, datname, usename, application_name, backend_type, backend_xid, backend_xmin, state, wait_event_type,
    CASE WHEN xact_start IS NOT NULL THEN simulated.clock_timestamp() - interval '1 s' END AS xact_start
FROM pg_catalog.pg_stat_activity;

CREATE FUNCTION simulated.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql STABLE RETURN timestamptz '2024-01-01 00:00Z';
