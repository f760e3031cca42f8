CREATE TABLE call_counts (
    route   text NOT NULL,
    status  smallint NOT NULL,
    listed  boolean NOT NULL,
    within  double precision NOT NULL,
    calls   bigint NOT NULL,
    seconds double precision NOT NULL,
    PRIMARY KEY (route, status, listed, within)
) WITH (fillfactor = 50);
