-- In cell 0: what each cell last said that it has at the stores, as rows of `stored_elsewhere`.
CREATE TABLE store_tallies (cell integer PRIMARY KEY, tallies jsonb NOT NULL) WITH (fillfactor = 50);

-- The sums of the other cells' tallies, some seconds old. They guide choices, and no promise rests on them.
CREATE TABLE stored_elsewhere (
    store   integer PRIMARY KEY,
    used    bigint NOT NULL,
    written bigint NOT NULL,  -- Of those bytes, the ones that are not merely on their way.
    awaited bigint NOT NULL  -- Copies that rules have chosen it for, and have yet to make.
) WITH (fillfactor = 30);

-- In cell 0: what each process needs of the things that all cells share by turns, such as a store's slots, and may use.
CREATE TABLE shares (
    holder     bigint PRIMARY KEY,
    needs      jsonb NOT NULL,
    granted    jsonb NOT NULL DEFAULT '{}',
    told       jsonb NOT NULL DEFAULT '{}',  -- The grants that it last fetched, and may be using.
    heard_at   timestamptz NOT NULL DEFAULT catalogue_now(),
    divided_at timestamptz  -- When it last did the dividing for all.
) WITH (fillfactor = 30);
