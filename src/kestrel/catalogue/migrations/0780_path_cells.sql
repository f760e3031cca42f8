-- In the directory's cells: the only cell that can have a path's row in `claimed_paths`. With no row, that is cell 0.
CREATE TABLE path_cells (key uuid NOT NULL, store integer NOT NULL, cell integer NOT NULL, PRIMARY KEY (key, store));
CREATE INDEX path_cells_at ON path_cells (store) WHERE store > 0;
