"""For scale models of a grid, in which a small file stands for a large one. See docs/performance/real-grid.md.

Every built-in size of a file, and every rate that is assumed of a store, passes through `scaled`.
"""

import os

VARIABLE = "KESTREL_BYTE_SCALE"
_SCALE = int(os.environ.get(VARIABLE) or 1)


def scaled(size: float) -> int:
    return max(1, int(size / _SCALE))
