-- What a restore needs to tell a change from a mere difference. See journal/what-a-restore-keeps.md.

-- When each thing that a restore carries over was last changed or taken away. Restores hand these rows on too.
CREATE TABLE last_changes (
    kind text NOT NULL,
    key  text[] NOT NULL,  -- Names, since ids are given anew after a restore.
    at   timestamptz NOT NULL,  -- A time of day that only rises.
    PRIMARY KEY (kind, key)
);

-- Accounts that a restore has dropped. Their files come back by name, so no group gives the name to anyone else.
CREATE TABLE reserved_names (
    name     text PRIMARY KEY,
    identity text  -- For whom a group had made it.
);

-- Its arguments are the kind, and the columns of the key.
CREATE FUNCTION note_last_change() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    thing jsonb := coalesce(to_jsonb(OLD), to_jsonb(NEW));
BEGIN
    INSERT INTO last_changes AS last
    SELECT TG_ARGV[0], ARRAY(
        SELECT coalesce(CASE WHEN jsonb_typeof(thing -> part) = 'string' THEN thing ->> part
            WHEN part = 'account' THEN (SELECT name FROM accounts WHERE id = (thing ->> part)::integer)
            WHEN part = 'identity' THEN (SELECT name FROM identities WHERE id = (thing ->> part)::integer)
            WHEN part = 'store' THEN (SELECT name FROM stores WHERE id = (thing ->> part)::integer) END, '')
        FROM unnest(TG_ARGV[1:]) part), wall_clock()
    FROM this_cell WHERE id = 0 AND to_jsonb(OLD) IS DISTINCT FROM to_jsonb(NEW)
    ON CONFLICT (kind, key) DO UPDATE SET at = greatest(excluded.at, last.at + '1 microsecond');
    RETURN NULL;
END $$;

CREATE TRIGGER last_change AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.status <> NEW.status)
EXECUTE FUNCTION note_last_change('accounts', 'name');
CREATE TRIGGER last_demotion AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.admin AND NOT NEW.admin)
EXECUTE FUNCTION note_last_change('admins', 'name');
CREATE TRIGGER last_change AFTER UPDATE OR DELETE ON identities FOR EACH ROW WHEN (OLD.password_hash IS NOT NULL)
EXECUTE FUNCTION note_last_change('passwords', 'name');
CREATE TRIGGER last_change AFTER DELETE ON memberships FOR EACH ROW
EXECUTE FUNCTION note_last_change('members', 'identity', 'account');
CREATE TRIGGER last_change AFTER UPDATE OR DELETE ON registrars FOR EACH ROW
EXECUTE FUNCTION note_last_change('registrars', 'account', 'scope', 'store');
CREATE TRIGGER last_change AFTER INSERT OR UPDATE ON scopes FOR EACH ROW EXECUTE FUNCTION note_last_change('scopes', 'name');
CREATE TRIGGER last_change AFTER INSERT OR UPDATE ON settings FOR EACH ROW WHEN (NEW.key ~ '^(oidc|api)\.')
EXECUTE FUNCTION note_last_change('settings', 'key');
CREATE TRIGGER last_change AFTER INSERT OR DELETE ON signing_keys FOR EACH ROW EXECUTE FUNCTION note_last_change('keys');
CREATE TRIGGER last_downtimes AFTER UPDATE ON stores FOR EACH ROW WHEN (OLD.downtimes <> NEW.downtimes)
EXECUTE FUNCTION note_last_change('downtimes', 'name');
CREATE TRIGGER last_keys AFTER UPDATE ON stores FOR EACH ROW WHEN (OLD.keys <> NEW.keys)
EXECUTE FUNCTION note_last_change('store_keys', 'url');
CREATE TRIGGER last_marker AFTER UPDATE ON stores FOR EACH ROW WHEN (OLD.marker IS DISTINCT FROM NEW.marker)
EXECUTE FUNCTION note_last_change('marker', 'name');
