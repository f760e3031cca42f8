"""One account reaches its quota, on 25 cells at a light load. Do other accounts' uploads and rules at other stores go on?

--control: the same load, with room to spare. About three minutes, on 32 cores and up to 32 GB. On eight cores, set CELLS=13 K=3.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
import lab
import squeeze

if __name__ == "__main__":
    lab.run(lambda control: squeeze.play(None if control else "quota"))
