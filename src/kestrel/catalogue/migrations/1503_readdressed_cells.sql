ALTER TABLE this_cell ADD readdressed bigint NOT NULL DEFAULT 0;
