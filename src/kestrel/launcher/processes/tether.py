"""The processes of 0.6 run the tether by this path, from the install of this release until the upgrade."""

import runpy
from pathlib import Path

if __name__ == "__main__":
    runpy.run_path(str(Path(__file__).parents[1] / "tether.py"), run_name="__main__")
