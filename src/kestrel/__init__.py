"""Kestrel keeps an experiment's files where its rules say."""

__version__ = "0.7.0"
