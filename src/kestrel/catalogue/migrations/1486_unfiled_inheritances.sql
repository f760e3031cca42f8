ALTER TABLE handovers ADD unfiled jsonb;

CREATE OR REPLACE TRIGGER copied AFTER INSERT OR UPDATE OR DELETE ON handovers FOR EACH ROW
EXECUTE FUNCTION note_grid_change('done', 'unfiled');
