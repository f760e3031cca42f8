-- A store is trusted only once it has shown a marker. The name is drawn beforehand, so that a site can make it.

CREATE FUNCTION new_marker() RETURNS text LANGUAGE sql
RETURN '.kestrel-' || left(md5(gen_random_uuid()::text), 16);

ALTER TABLE stores
    ADD next_marker text NOT NULL DEFAULT new_marker(),  -- It becomes `marker` when one is wanted and this shows.
    ADD former_markers text[] NOT NULL DEFAULT '{}',  -- Those on which another cluster may rely. They are to go.
    ADD shows jsonb NOT NULL DEFAULT '{}';  -- Other stores' markers that it shows: by path, that store's id.

-- Earlier releases marked a cluster's servers themselves, and may have marked a bare mount point. The new name follows
-- from the old, so that a site can make it before the upgrade.
UPDATE stores SET next_marker = marker || '-2', marker = NULL, unmarked = '{}',
    marked_at = ARRAY(SELECT url || '-2' FROM unnest(marked_at) url)
WHERE kind = 'xrootd-cluster' AND marker IS NOT NULL;

CREATE TRIGGER overlapped AFTER UPDATE ON stores FOR EACH ROW WHEN (NOT NEW.draining AND NOT OLD.shows @> NEW.shows)
EXECUTE FUNCTION note_drift();
