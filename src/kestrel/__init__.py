"""Kestrel keeps an experiment's files where its rules say."""

__version__ = "0.6.0"
