"""A catalogue on three nodes: PostgreSQL under Patroni and etcd, and what we add so that no write is ever lost."""
