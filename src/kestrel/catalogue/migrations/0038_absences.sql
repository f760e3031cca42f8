-- New replicas that their store does not find, where a data server may be away. Rows are hints, and go by age.
CREATE TABLE absences (
    file        bigint NOT NULL,
    incarnation bigint NOT NULL,
    since       timestamptz NOT NULL DEFAULT now(),
    seen_at     timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (file, incarnation)
);
CREATE INDEX ON absences (seen_at);

-- Scopes that have changed hands, and their datasets, whose files are yet to be put into keeper_doubts.
CREATE TABLE keeper_walks (
    id         bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    scope      text,
    after_name text NOT NULL DEFAULT '',
    dataset    bigint,
    after_file bigint NOT NULL DEFAULT 0,
    CHECK (num_nonnulls(scope, dataset) = 1)
);

CREATE FUNCTION doubt_keepers_in_scope() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO keeper_walks (scope) VALUES (NEW.name);
    RETURN NULL;
END $$;
CREATE TRIGGER changed_hands AFTER UPDATE ON scopes FOR EACH ROW WHEN (OLD.account <> NEW.account)
EXECUTE FUNCTION doubt_keepers_in_scope();
