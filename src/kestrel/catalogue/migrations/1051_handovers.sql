CREATE TABLE handovers (
    id       bigint PRIMARY KEY,  -- They rise.
    leaver   integer NOT NULL,
    heir     integer NOT NULL,
    finished boolean NOT NULL DEFAULT false,  -- In all cells.
    done     boolean NOT NULL DEFAULT false  -- In this one.
);
CREATE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON handovers FOR EACH ROW EXECUTE FUNCTION note_grid_change('done');
