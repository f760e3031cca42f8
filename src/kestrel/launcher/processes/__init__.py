"""Runs programs on one machine, and keeps them running."""
