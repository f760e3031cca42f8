"""Kestrel's own checks of replicas at their stores, shared by the API and the daemons."""
