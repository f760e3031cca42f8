CREATE UNLOGGED TABLE collected_parts (
    dump   bigint NOT NULL REFERENCES dumps ON DELETE CASCADE,
    number integer NOT NULL,
    data   bytea STORAGE EXTERNAL NOT NULL,
    PRIMARY KEY (dump, number)
);
