CREATE TABLE origin_blocks (block bigint, key text, places bytea NOT NULL, vals jsonb NOT NULL, PRIMARY KEY (block, key));
