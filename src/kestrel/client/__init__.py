"""The Python client. It needs none of the server's dependencies."""

from kestrel.client.client import Client
from kestrel.client.profile import Profile, read_rucio_config
from kestrel.client.transport import route

__all__ = ["Client", "Profile", "read_rucio_config", "route"]
