"""Through deploy/haproxy.cfg, calls fail at K = 100. It needs 32 idle cores.

--control kills only the primary, and so has no proxy.
"""

import re
import subprocess
import sys

api = [] if "--control" in sys.argv else ["--kill=api"]
command = [sys.executable, "-m", "benchmarks.mix", "-k100", "--ha", *api, "--kill=primary"]
done = subprocess.run([*command, "--quick", "--duration=24", "--without=check"], capture_output=True, text=True)
print(done.stdout, done.stderr)
verdicts = re.findall(r"^(pass|MISS) +(?:no call fails for a kill|in the warm-up too)", done.stdout, re.MULTILINE)
sys.exit(int("MISS" in verdicts) if verdicts else 2)
