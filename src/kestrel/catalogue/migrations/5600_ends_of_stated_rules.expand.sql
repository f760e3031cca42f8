-- The rows that are there get the default without being written. `rule_ids.forget` clears it for those that live.
ALTER TABLE stated_rules ADD ended_at timestamptz DEFAULT catalogue_now();
ALTER TABLE stated_rules ALTER ended_at DROP DEFAULT;
SELECT index_later('stated_rules_ended', 'stated_rules', '(ended_at) WHERE ended_at IS NOT NULL');

CREATE FUNCTION note_ended_ids() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE stated_rules SET ended_at = catalogue_now() WHERE uuid = ANY(ARRAY(SELECT uuid FROM gone));
    RETURN NULL;
END $$;

CREATE TRIGGER ended AFTER DELETE ON rules REFERENCING OLD TABLE AS gone EXECUTE FUNCTION note_ended_ids();
