CREATE TABLE removed_keys (did bigint, key text, PRIMARY KEY (did, key));
