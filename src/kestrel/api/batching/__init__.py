"""Calls that arrive together share their work, in one process or across a machine."""
