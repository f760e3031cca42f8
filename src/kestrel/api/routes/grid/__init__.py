"""Stores, settings and audits."""
