"""Backups, and putting them in the catalogue's place."""
