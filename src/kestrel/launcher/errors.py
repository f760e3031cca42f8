"""The launcher's own failure."""

from kestrel.model.errors import KestrelError


class LaunchError(KestrelError):
    """A cluster or one of its programs could not be set up, started or stopped."""
