-- Uploads that were open when the catalogue was restored, and still are.
CREATE TABLE restored_uploads (file bigint, incarnation bigint, PRIMARY KEY (file, incarnation));
