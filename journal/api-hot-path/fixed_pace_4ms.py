"""Look-ups are merged every 4 ms, however the calls come."""

import math

from kestrel.api.batching import merging
from kestrel.runner import batcher

merging.READ_PACE = 0.004
batcher._Rhythm.lull_at = lambda self: math.inf
