CREATE TABLE spent_orders (
    did     bigint PRIMARY KEY,
    account integer NOT NULL,
    giver   integer NOT NULL,
    person  text,
    cause   text NOT NULL,
    serial  bigint NOT NULL
);
