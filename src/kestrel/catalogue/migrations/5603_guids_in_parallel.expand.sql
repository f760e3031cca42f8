-- So that several processes build its index, as in a restore.
ALTER FUNCTION guid_keys PARALLEL SAFE;
