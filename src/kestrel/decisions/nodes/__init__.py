"""The catalogue's own nodes and backups."""
