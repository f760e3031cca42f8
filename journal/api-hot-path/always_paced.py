"""A batch waits for its pace even when calls are coming one at a time."""

from kestrel.runner import batcher

batcher.Batcher._crowded = property(lambda self: True, lambda self, value: None)
