-- A revision that changes no store, setting or key spares the processes a reading of those.
ALTER TABLE this_cell ADD same_from bigint NOT NULL DEFAULT 0, ADD same_until bigint NOT NULL DEFAULT 0;
CREATE OR REPLACE TRIGGER changed BEFORE UPDATE OF id, revision ON this_cell EXECUTE FUNCTION raise_grid_version();

CREATE OR REPLACE FUNCTION enter_revision(bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE this_cell SET same_from = version FROM grid_version WHERE version <> same_until;
    UPDATE this_cell SET revision = $1, serial_base = nextval('orders_and_rights');
    UPDATE this_cell SET same_until = version FROM grid_version;
$$;
