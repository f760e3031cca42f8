-- A drain has put its own words in the place of a store's name, so the owner never agreed to share a copy.
ALTER TABLE rules ADD redirected boolean NOT NULL DEFAULT false;

-- The rules that had a copy at a store when its drain began. They may go on sharing one with those that leave later.
ALTER TABLE drains ADD began timestamptz NOT NULL DEFAULT now();
CREATE TABLE drained_rules (rule bigint, store integer, began timestamptz, PRIMARY KEY (rule, store, began));

-- The heir whose limits have grown by this one. The leaver keeps it for as long as it has rules.
ALTER TABLE limits ADD heir integer;

-- For files that go alone these only say where quota is reserved, and they kept drained stores from being removed.
DELETE FROM placements p USING rules r
WHERE r.id = p.rule AND r.grouping = 'NONE' AND NOT EXISTS (SELECT FROM pending WHERE rule = r.id);
