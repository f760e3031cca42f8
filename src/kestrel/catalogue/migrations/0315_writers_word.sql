-- False if only its writer says that it arrived, which vouches for no content.
ALTER TABLE whole_uploads ADD COLUMN seen boolean NOT NULL DEFAULT true;
