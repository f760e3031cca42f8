"""Administrators' changes that reach across the catalogue: grid files, drains and handovers."""
