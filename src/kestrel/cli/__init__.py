"""The `kestrel` command: a module for each noun under `commands`, reaching the server through the client."""

from kestrel.cli.root import cli, connect

__all__ = ["cli", "connect"]
