ALTER TABLE rebalanced ADD files bigint, ADD bytes bigint;
