"""Reaching the database: connections, fenced transactions and the schema."""
