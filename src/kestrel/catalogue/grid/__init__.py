"""Stores and the cluster's settings."""
