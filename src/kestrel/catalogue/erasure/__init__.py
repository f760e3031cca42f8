"""Erasing data, and the switch that stops it."""
