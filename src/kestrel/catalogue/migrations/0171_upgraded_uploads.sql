-- The uploads that are open now. Their clients have ids that name no store, and their rows go once they are copied.
CREATE TABLE upgraded_uploads (file bigint, incarnation bigint, store integer NOT NULL, PRIMARY KEY (file, incarnation));
INSERT INTO upgraded_uploads SELECT file, incarnation, store FROM replicas WHERE state = 'uploading';
