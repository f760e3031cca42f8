"""Each changes the schema or converts old data, once. `db/migrate.py` applies them."""
