-- The operator's switches of a store that has no address, which count again when it gets one.
CREATE TABLE switches_aside (
    store  integer NOT NULL REFERENCES stores ON DELETE CASCADE,
    switch text NOT NULL,
    is_on  boolean NOT NULL,
    PRIMARY KEY (store, switch)
);
