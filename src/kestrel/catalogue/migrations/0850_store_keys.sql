-- S3 stores have keys.
ALTER TABLE stores ADD keys text;
