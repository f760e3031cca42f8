-- The account may register files of the scope that lie at the store. A removed store's rows mean nothing.
CREATE TABLE registrars (
    account integer NOT NULL REFERENCES accounts,
    store   integer NOT NULL,
    scope   text NOT NULL,
    PRIMARY KEY (account, store, scope)
);

CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON registrars FOR EACH ROW EXECUTE FUNCTION note_grid_change();
