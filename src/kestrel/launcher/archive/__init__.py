"""Continuous backup: PostgreSQL's base backups and WAL in a folder, and their replay to a chosen moment."""
