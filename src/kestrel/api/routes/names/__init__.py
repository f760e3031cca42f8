"""Datasets, containers and metadata."""
