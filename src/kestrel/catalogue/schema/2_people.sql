-- Accounts, their rights and quotas, and who may act as which.

CREATE TABLE accounts (
    id         integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name       text NOT NULL UNIQUE,
    kind       text NOT NULL DEFAULT 'user' CHECK (kind IN ('user', 'group', 'service')),
    status     text NOT NULL DEFAULT 'active' CHECK (status IN ('active', 'suspended', 'deleted')),
    admin      boolean NOT NULL DEFAULT false,
    email      text,
    share      real NOT NULL DEFAULT 1 CHECK (share > 0),  -- Its weight when accounts compete for a store.
    created_at timestamptz NOT NULL DEFAULT catalogue_now()
);

CREATE TABLE scopes (name text PRIMARY KEY, account integer NOT NULL REFERENCES accounts);
CREATE INDEX ON scopes (account);

-- The account may register files of the scope that lie at the store. A removed store's rows mean nothing.
CREATE TABLE registrars (
    account integer NOT NULL REFERENCES accounts,
    store   integer NOT NULL,
    scope   text NOT NULL,
    under   text[],  -- How their paths must begin. NULL for the scope's own folder.
    PRIMARY KEY (account, store, scope)
);

CREATE TABLE limits (
    account    integer NOT NULL REFERENCES accounts,
    expression text NOT NULL,  -- A store's name is an expression too.
    bytes      bigint CHECK (bytes >= 0),  -- NULL if unlimited.
    heirs      integer[],
    PRIMARY KEY (account, expression)
);

-- A person, or a robot: a user name with a password, a subject at an OpenID Connect issuer, or a certificate's.
CREATE TABLE identities (
    id            integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    name          text NOT NULL UNIQUE,
    password_hash text,
    authority     text  -- That has vouched for a certificate's subject.
);

-- A subject never gets a password, so an identity keeps its kind. One that has a password is an old user name.
CREATE FUNCTION is_certificate(name text, password_hash text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN password_hash IS NULL AND name ~ '^(?!SUB=)/?[A-Za-z0-9.]+=.';

-- The certificates by which someone has signed in, and those of their authorities, until a revocation list names them.
CREATE TABLE certificate_links (
    identity integer NOT NULL REFERENCES identities ON DELETE CASCADE,
    link     text NOT NULL,  -- A serial number and its issuer.
    PRIMARY KEY (identity, link)
);

CREATE TABLE memberships (
    identity   integer NOT NULL REFERENCES identities ON DELETE CASCADE,
    account    integer NOT NULL REFERENCES accounts,
    preferred  boolean NOT NULL DEFAULT false,  -- Used when a login names no account.
    by_group   boolean NOT NULL DEFAULT false,  -- It counts only for a token that has the group, and never as an administrator.
    alone      boolean NOT NULL DEFAULT false,  -- When it joined, the account had nobody else of its issuer, or with a password.
    PRIMARY KEY (identity, account)
);
CREATE INDEX ON memberships (account);

-- The names of a retired account and of its people. No grid file may name them, and no group lets them in, unless the
-- account is active again. Someone whom 0.4 gave a second account is listed with the first.
CREATE TABLE leavers (name text NOT NULL, account integer NOT NULL REFERENCES accounts, PRIMARY KEY (name, account));

CREATE TABLE tokens (
    digest         bytea PRIMARY KEY,  -- SHA-256, so that a copy of the catalogue holds no usable token.
    account        integer NOT NULL REFERENCES accounts,
    identity       integer,  -- NULL if an administrator minted it.
    expires_at     timestamptz NOT NULL,
    parent         bytea,  -- The sign-in that a dashboard link was made from. Both have the same account, person and end.
    minter         integer,  -- The person who minted it, and the account that they were signed in as.
    minter_account integer,
    admins         integer[],  -- The accounts whose right minted it. There are several if a minted token minted it.
    FOREIGN KEY (identity, account) REFERENCES memberships(identity, account) ON DELETE CASCADE,
    FOREIGN KEY (minter, minter_account) REFERENCES memberships(identity, account) ON DELETE CASCADE
);
CREATE INDEX ON tokens (account);
CREATE INDEX ON tokens (identity, account);
CREATE INDEX ON tokens (expires_at);
CREATE INDEX ON tokens (parent) WHERE parent IS NOT NULL;
CREATE INDEX ON tokens (minter, minter_account) WHERE minter IS NOT NULL;
CREATE INDEX ON tokens (expires_at) WHERE admins IS NOT NULL;

-- API processes remember the tokens that they have checked until this changes.
CREATE TABLE access_version (version uuid NOT NULL);

-- Labels that Rucio's scripts keep on accounts.
CREATE TABLE account_labels (
    account integer NOT NULL REFERENCES accounts,
    key     text NOT NULL,
    value   text NOT NULL,
    PRIMARY KEY (account, key)
);

-- An issuer's tokens cannot be deleted, and it renews them. So those of a sign-in from before this moment are refused.
CREATE TABLE revocations (
    identity text NOT NULL,  -- By name, since one that has left every account is forgotten. Or ISS=URL, or empty for anybody.
    at       timestamptz NOT NULL,
    account  text NOT NULL DEFAULT '',  -- By name, since a restore may lack it. Empty for any.
    stands   boolean NOT NULL DEFAULT false,  -- No group gives that person that account, until they are entered again.
    lifted   boolean NOT NULL DEFAULT false,  -- By an administrator. Until then any sign-in with no date is refused.
    PRIMARY KEY (identity, account)
);

-- An order rests only on rights that its giver has had ever since. Otherwise a suspension that was lifted before the
-- expirer looked, as during a pause of deletion, would leave the order in force. One sequence puts both in order.
CREATE SEQUENCE orders_and_rights;

-- Orders and rights compare in all cells: the high half is the grid's revision, which stays 0 while there is one cell.
CREATE FUNCTION next_serial() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT (revision << 32) + nextval('orders_and_rights') - serial_base FROM this_cell);
END $$;

-- When an account last became active, an administrator, a scope's owner, or an heir to files. One that was so from the start has no row.
CREATE TABLE rights_given (
    account integer NOT NULL,
    kind    text NOT NULL,
    serial  bigint NOT NULL DEFAULT next_serial(),
    at      timestamptz,  -- What an account gains may have held up any of its erasures unseen.
    PRIMARY KEY (account, kind)
);

-- Accounts that have lost a right, and whose orders the expirer has yet to go through.
CREATE TABLE order_reviews (
    id        bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    account   integer NOT NULL,
    after_did bigint NOT NULL DEFAULT 0,
    due       timestamptz NOT NULL DEFAULT catalogue_now()
);

-- The second review finds an order that was still committing during the first.
CREATE FUNCTION review_orders(integer) RETURNS void LANGUAGE sql AS $$
    INSERT INTO order_reviews (account, due) VALUES ($1, catalogue_now()), ($1, catalogue_now() + '1 minute')
$$;

-- As `revocations` names it. Empty for a user name.
CREATE FUNCTION issuer_of(identity text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN coalesce(substring(identity FROM '^SUB=.*, (ISS=.*)$'), '');

-- The accounts that may be a person's. Those with the highest `claim` are. The one with their name counts, member or not.
-- OFFSET 0 keeps each look-up a probe by key, even while the statistics say that the tables are empty.
CREATE VIEW own_accounts AS
SELECT i.id AS identity, a.id AS account, a.status, 2 AS claim FROM identities i JOIN accounts a ON a.name = i.name
UNION ALL
SELECT m.identity, m.account, a.status, CASE WHEN m.by_group THEN 2 ELSE m.alone::integer END
FROM memberships m, LATERAL (SELECT status FROM accounts WHERE id = m.account AND kind = 'user' OFFSET 0) a;

-- Whether an own account of theirs is not active, or is `closing`. They may then not act as their groups either.
-- A user name that has only joined others' accounts, as a robot does, goes on while one of those is active.
CREATE FUNCTION is_shut_out(person integer, closing integer DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT CASE WHEN claim > 0 OR (SELECT name LIKE 'SUB=%' OR is_certificate(name, password_hash) FROM identities WHERE id = person)
                        THEN bool_or(closed) ELSE bool_and(closed) END
            FROM (SELECT claim, status <> 'active' OR account = closing AS closed FROM own_accounts WHERE identity = person) own
            GROUP BY claim ORDER BY claim DESC LIMIT 1) IS TRUE;
END $$;

CREATE VIEW usable_memberships AS
SELECT m.* FROM memberships m WHERE (SELECT status FROM accounts WHERE id = m.account) = 'active' AND NOT is_shut_out(m.identity);

CREATE FUNCTION revoke_sign_ins(whose text, as_account text) RETURNS void LANGUAGE sql AS $$
    INSERT INTO revocations AS r VALUES (whose, wall_clock(), as_account, whose <> '' AND as_account <> '')
    ON CONFLICT (identity, account) DO UPDATE SET at = excluded.at, stands = excluded.stands, lifted = false;
$$;

CREATE FUNCTION revoke_people(people integer[]) RETURNS void LANGUAGE sql AS $$
    DELETE FROM tokens WHERE identity = ANY(people);
    DELETE FROM tokens WHERE minter = ANY(people);
    SELECT count(revoke_sign_ins(name, '')) FROM identities WHERE id = ANY(people) AND name LIKE 'SUB=%';
$$;

-- Tokens are deleted, and not merely refused, so that giving a right back revives none of them.
CREATE FUNCTION revoke_lapsed_tokens() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    closed integer[];
    administrators integer[];
BEGIN
    -- This waits for whoever is giving out a token, so that the statements below see it.
    UPDATE access_version SET version = gen_random_uuid();
    closed := ARRAY(SELECT id FROM accounts WHERE status <> 'active');
    administrators := ARRAY(SELECT id FROM accounts WHERE status = 'active' AND admin);
    DELETE FROM tokens WHERE account = ANY(closed);
    DELETE FROM tokens WHERE admins IS NOT NULL AND NOT admins <@ administrators;
    PERFORM revoke_people(ARRAY(SELECT identity FROM own_accounts WHERE account = ANY(closed) AND is_shut_out(identity)));
END $$;

-- Locks the accounts, and fails unless each of these limits still exists and holds. `stores` is NULL for all, and
-- `known` has the expressions of all the account's limits when the charge was planned. The sum may pass the limit by `excess`.
--
-- A small charge only shares its account's lock, so it cannot see the others that are committing. But there is at most one
-- for each connection or prepared transaction, and they are so small that all together fit into an eighth of the limit, which it must leave free.
-- Any other charge, and any change of a limit, waits for them all.
CREATE FUNCTION confirm_charges(charged jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    parts bigint := 8 * (current_setting('max_connections')::bigint + current_setting('max_prepared_transactions')::bigint);
    sharing integer[];
BEGIN
    SELECT coalesce(array_agg(account) FILTER (WHERE small), '{}') INTO sharing FROM (
        SELECT account, small,
            CASE WHEN small THEN pg_advisory_xact_lock_shared(4, account) ELSE pg_advisory_xact_lock(4, account) END
        FROM (SELECT c.account, bool_and(roomy AND coalesce(added <= l.bytes / parts, true)) AS small
              FROM jsonb_to_recordset(charged) c (account integer, expression text, roomy boolean, added bigint)
              LEFT JOIN limits l ON (l.account, l.expression) = (c.account, c.expression)
              GROUP BY 1 ORDER BY 1 OFFSET 0) sorted OFFSET 0) locked;
    IF EXISTS (
        SELECT FROM jsonb_to_recordset(charged)
                c (account integer, expression text, stores integer[], with_held boolean, known text[], added bigint, excess bigint),
            LATERAL (SELECT bool_and(l.expression = ANY(known)) AND bool_or(l.expression = c.expression) AS unchanged,
                         min(bytes) FILTER (WHERE l.expression = c.expression) AS most
                     FROM limits l WHERE l.account = c.account) own
        WHERE unchanged IS NOT TRUE OR c.account = ANY(sharing) AND added > most / parts
            OR most - CASE WHEN c.account = ANY(sharing) THEN most / 8 ELSE 0 END < (
                SELECT sum(bytes) - coalesce(excess, 0) FROM charges_of(c.account, stores IS NULL, with_held)
                WHERE stores IS NULL OR store = ANY(stores)))
    THEN
        RAISE serialization_failure USING MESSAGE = 'another change took the quota first';
    END IF;
END $$;

CREATE FUNCTION after_loss_of_rights() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_lapsed_tokens() FROM this_cell WHERE id = 0;
    RETURN NULL;
END $$;

CREATE TRIGGER revoked AFTER UPDATE ON accounts EXECUTE FUNCTION after_loss_of_rights();

CREATE FUNCTION note_lost_right() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM review_orders((to_jsonb(OLD) ->> TG_ARGV[0])::integer);
    RETURN NULL;
END $$;

CREATE TRIGGER lost_right AFTER UPDATE ON accounts FOR EACH ROW
WHEN ((OLD.admin AND NOT NEW.admin) OR (OLD.status = 'active' AND NEW.status <> 'active'))
EXECUTE FUNCTION note_lost_right('id');

-- Its arguments are the account's column, the kind, and any column that completes the kind.
CREATE FUNCTION note_given_right() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO rights_given (account, kind, serial)
    -- Each cell notes it as it follows. So it comes first in its revision, and is the same in all.
    SELECT (to_jsonb(NEW) ->> TG_ARGV[0])::integer, concat_ws(' ', TG_ARGV[1], to_jsonb(NEW) ->> TG_ARGV[2]),
        coalesce(nullif(revision << 32, 0), next_serial()) FROM this_cell
    ON CONFLICT (account, kind) DO UPDATE SET serial = excluded.serial;
    RETURN NULL;
END $$;

CREATE TRIGGER made_active AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.status <> 'active' AND NEW.status = 'active')
EXECUTE FUNCTION note_given_right('id', 'active');

CREATE TRIGGER made_admin AFTER UPDATE ON accounts FOR EACH ROW WHEN (NOT OLD.admin AND NEW.admin)
EXECUTE FUNCTION note_given_right('id', 'admin');

CREATE TRIGGER lost_right AFTER UPDATE ON scopes FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION note_lost_right('account');

CREATE TRIGGER made_owner AFTER UPDATE ON scopes FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION note_given_right('account', 'scope', 'name');

CREATE FUNCTION doubt_keepers_in_scope() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO keeper_walks (scope) VALUES (NEW.name);
    RETURN NULL;
END $$;

CREATE TRIGGER changed_hands AFTER UPDATE ON scopes FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION doubt_keepers_in_scope();

CREATE TRIGGER revoked AFTER DELETE ON memberships EXECUTE FUNCTION after_loss_of_rights();

CREATE FUNCTION note_closing() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_sign_ins('', OLD.name) FROM this_cell WHERE id = 0;
    RETURN NULL;
END $$;

CREATE TRIGGER closed AFTER UPDATE ON accounts FOR EACH ROW WHEN (OLD.status = 'active' AND NEW.status <> 'active')
EXECUTE FUNCTION note_closing();

CREATE FUNCTION note_departure() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM revoke_sign_ins(i.name, a.name) FROM identities i, accounts a
    WHERE (i.id, a.id) = (OLD.identity, OLD.account) AND i.name LIKE 'SUB=%';
    RETURN NULL;
END $$;

CREATE TRIGGER departed AFTER DELETE ON memberships FOR EACH ROW EXECUTE FUNCTION note_departure();

CREATE FUNCTION change_access_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM deleted WHERE expires_at > wall_now()) THEN
        UPDATE access_version SET version = gen_random_uuid();
    END IF;
    RETURN NULL;
END $$;

CREATE TRIGGER revoked AFTER DELETE ON tokens REFERENCING OLD TABLE AS deleted EXECUTE FUNCTION change_access_version();

CREATE FUNCTION date_right() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.at := catalogue_now();
    RETURN NEW;
END $$;

CREATE TRIGGER gained BEFORE INSERT OR UPDATE OF serial ON rights_given FOR EACH ROW
WHEN (NEW.kind NOT IN ('active', 'admin')) EXECUTE FUNCTION date_right();
