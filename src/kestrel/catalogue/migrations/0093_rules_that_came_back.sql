-- Once a rule has all its copies again, nothing needs to know where they were.
CREATE FUNCTION forget_return() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.came_back := NULL;
    RETURN NEW;
END $$;

CREATE TRIGGER met_again BEFORE UPDATE OF announced ON rules FOR EACH ROW
WHEN (NEW.announced = 'OK' AND NEW.came_back IS NOT NULL) EXECUTE FUNCTION forget_return();

-- Only the history says which rules have changed hands. No order that has yet to begin will end one of those.
UPDATE rules r SET gained = nextval('orders_and_rights')
WHERE NOT ended
    AND did IN (SELECT did FROM erasures WHERE stage = 'scheduled' UNION SELECT did FROM rules WHERE erases AND NOT ended)
    AND EXISTS (SELECT FROM events_of(r.did) WHERE rule = r.uuid AND kind = 'rule.changed' AND detail LIKE '%another account');
