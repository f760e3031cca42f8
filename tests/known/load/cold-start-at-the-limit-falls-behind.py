"""At K = 170, about one run in six leaves thousands of copies overdue. It needs 32 idle cores.

--control makes one run at K = 2.
"""

import re
import subprocess
import sys

k, runs = (2, 1) if "--control" in sys.argv else (170, 6)
for _ in range(runs):
    command = [sys.executable, "-m", "benchmarks.mix", f"-k{k}", "--quick", "--without=check"]
    done = subprocess.run(command, capture_output=True, text=True)
    print(done.stdout, done.stderr)
    if not (verdict := re.search(r"^(pass|MISS) +no copies over", done.stdout, re.MULTILINE)):
        sys.exit(2)
    if verdict[1] == "MISS":
        sys.exit(1)
