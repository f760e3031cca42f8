ALTER TABLE rebalanced ADD asked bigint;
