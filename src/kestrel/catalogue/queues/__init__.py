"""Queued work at stores, and what shares it out."""
