-- An erasure records who ordered it and when its undo window began.

ALTER TABLE erasures
    ADD giver integer,  -- The account that ordered it: the owner, or an administrator.
    ADD window_from timestamptz,  -- When its undo window last began.
    ADD held_at integer;  -- The store at which it was chosen as a held copy.

-- What starts anew the undo windows of a DID and of all beneath it. Writers only append here, so they neither wait for
-- erasures nor look for them. An erasure takes the latest into `window_from` when its time seems to be up.
CREATE TABLE window_restarts (did bigint NOT NULL, at timestamptz NOT NULL DEFAULT now());
CREATE INDEX window_restarts_did ON window_restarts (did, at);
CREATE INDEX window_restarts_at ON window_restarts (at);

INSERT INTO window_restarts SELECT did, at FROM erasures, window_restart(did) at WHERE stage = 'window' AND at IS NOT NULL;

-- A retirement used to put the leaver's orders in the heir's name. Those go back to the leaver, and so lapse.
UPDATE erasures e SET window_from = CASE stage WHEN 'window' THEN asked_at END,
    giver = coalesce((SELECT min(l.account) FROM leavers l JOIN accounts a ON a.id = l.account
                      WHERE l.name = e.person AND a.status <> 'active'), e.account),
    held_at = (SELECT min(store) FROM replicas WHERE file = e.did AND state = 'available' AND e.cause = 'held'),
    ended = (SELECT coalesce(jsonb_agg(rule || jsonb_build_object('account', e.account)), '[]')
             FROM jsonb_array_elements(e.ended) rule);
ALTER TABLE erasures ALTER giver SET NOT NULL;
CREATE INDEX erasures_giver ON erasures (giver, did) WHERE giver <> account;

CREATE OR REPLACE FUNCTION window_restart(bigint) RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT max((SELECT max(at) FROM window_restarts WHERE did = up.ancestor))
            FROM above($1 || ARRAY(SELECT dataset FROM contents WHERE file = $1)) up);
END $$;

-- Accounts that have lost a right, and whose orders the expirer has yet to go through.
CREATE TABLE order_reviews (
    id        bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    account   integer NOT NULL,
    after_did bigint NOT NULL DEFAULT 0,
    due       timestamptz NOT NULL DEFAULT now()
);

-- The second review finds an order that was still committing during the first.
CREATE FUNCTION review_orders(integer) RETURNS void LANGUAGE sql AS $$
    INSERT INTO order_reviews (account, due) VALUES ($1, now()), ($1, now() + '1 minute')
$$;

CREATE FUNCTION note_lost_right() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM review_orders((to_jsonb(OLD) ->> TG_ARGV[0])::integer);
    RETURN NULL;
END $$;

CREATE TRIGGER lost_right AFTER UPDATE ON accounts FOR EACH ROW
WHEN ((OLD.admin AND NOT NEW.admin) OR (OLD.status = 'active' AND NEW.status <> 'active'))
EXECUTE FUNCTION note_lost_right('id');
CREATE TRIGGER lost_right AFTER UPDATE ON scopes FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION note_lost_right('account');

INSERT INTO order_reviews (account) SELECT DISTINCT account FROM erasures;

DROP FUNCTION being_erased;
