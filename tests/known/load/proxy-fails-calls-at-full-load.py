"""Through deploy/haproxy.cfg, calls fail at K = 100. It needs 32 idle cores.

--control runs at K = 2.
"""

import re
import subprocess
import sys

k = 2 if "--control" in sys.argv else 100
command = [sys.executable, "-m", "benchmarks.mix", f"-k{k}", "--ha", "--kill=api", "--kill=primary"]
done = subprocess.run([*command, "--quick", "--duration=24", "--without=check"], capture_output=True, text=True)
print(done.stdout, done.stderr)
verdict = re.search(r"^(pass|MISS)  no call fails for a kill", done.stdout, re.MULTILINE)
sys.exit(int(verdict[1] == "MISS") if verdict else 2)
