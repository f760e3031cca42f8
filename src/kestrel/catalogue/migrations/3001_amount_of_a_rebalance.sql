ALTER TABLE rebalanced ADD asked bigint[] NOT NULL DEFAULT '{}';
