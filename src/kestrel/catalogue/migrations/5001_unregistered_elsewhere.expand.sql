-- What `early_paths` sums to in other cells. Cell 0 has each one's word, and the others have all of that as cell 0's.
CREATE TABLE unregistered_elsewhere (
    account integer NOT NULL,
    store   integer NOT NULL,
    cell    integer NOT NULL,
    bytes   bigint NOT NULL,
    PRIMARY KEY (account, store, cell)
);
