"""Starts, supervises and stops a cluster's processes."""
