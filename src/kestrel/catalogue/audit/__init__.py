"""Keeps the catalogue true to the stores, and to itself."""
