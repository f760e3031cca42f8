-- The links on which copies move no bytes, though they do not fail. See `model.links.Stall`.
CREATE TABLE stalled_links (
    source      integer NOT NULL,
    destination integer NOT NULL,
    stall       smallint NOT NULL,
    PRIMARY KEY (source, destination)
);

CREATE TRIGGER changed BEFORE INSERT OR UPDATE OR DELETE ON stalled_links EXECUTE FUNCTION raise_grid_version();
