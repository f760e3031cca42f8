-- An order keeps the giver and the serial of the moment when a person gave it, wherever it is recorded later.
DROP TRIGGER given ON erasures;
DROP FUNCTION number_order;
ALTER TABLE erasures
    ALTER serial SET DEFAULT nextval('orders_and_rights'),
    ADD displaced jsonb;  -- The row of a lifetime whose place it took. That comes back if this lapses.

-- The order of a "delete after". They mean nothing unless `erases` is set.
ALTER TABLE rules ADD order_giver integer, ADD order_person text, ADD order_serial bigint;
CREATE INDEX rules_erasing ON rules (account, did) WHERE erases AND NOT ended;
CREATE INDEX rules_erasing_giver ON rules (order_giver, did) WHERE erases AND NOT ended AND order_giver <> account;

-- Orders on files that were uploaded or attached again afterwards. Writers only append here, since they hold the file,
-- and the expirer takes an erasure's row first.
CREATE TABLE withdrawn_orders (did bigint NOT NULL, serial bigint NOT NULL);
CREATE INDEX withdrawn_orders_did ON withdrawn_orders (did);

-- Version 0.1 recorded only the person of an order, and 0.2 not even that for a "delete after", whose history tells it.
-- Someone who cannot act as the owner asked as an administrator. 0 is a giver that cannot be told, whose order lapses.
CREATE FUNCTION giver_of(person text, owner integer) RETURNS integer LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN person IS NULL THEN owner ELSE coalesce((
        SELECT a.id FROM accounts a
        WHERE a.name = person OR a.id IN (
            SELECT m.account FROM memberships m JOIN identities i ON i.id = m.identity WHERE i.name = person)
        ORDER BY a.id = owner DESC, a.admin DESC, a.name = person DESC, a.id LIMIT 1), 0) END
$$;

-- Both keep the serial 0, which is older than every right that has been given.
UPDATE erasures SET giver = giver_of(person, account) WHERE serial = 0 AND giver = account AND person IS NOT NULL;

-- A retirement under 0.1 put the leaver's orders in the heir's name, and left no sure trace of which they were.
UPDATE erasures SET giver = 0 WHERE serial = 0 AND (giver <> account OR person IS NULL) AND EXISTS (SELECT FROM leavers);

UPDATE rules r SET order_serial = 0, (order_person, order_giver) = (
    SELECT person, giver_of(person, r.account) FROM (SELECT (
        SELECT actor FROM events_of(r.did)
        WHERE rule = r.uuid AND (kind = 'rule.added' OR (kind = 'rule.changed' AND detail LIKE 'expires %'))
        ORDER BY id DESC LIMIT 1) AS person) latest)
WHERE erases AND NOT ended;

DROP FUNCTION giver_of;

INSERT INTO order_reviews (account)
SELECT account FROM erasures WHERE serial = 0 AND giver <> account UNION SELECT account FROM rules WHERE erases AND NOT ended;
