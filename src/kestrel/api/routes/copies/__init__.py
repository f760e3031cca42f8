"""Uploads, look-ups and reports on replicas."""
