"""The background processes. They meet only in the catalogue."""
