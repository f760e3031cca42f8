"""Half a minute after a 16 s pause of the API, clients that give a try 4 s still have most tries time out.

--control has the same load and no pause.
"""

import subprocess
import sys

outage = 0 if "--control" in sys.argv else 16
command = [sys.executable, "-m", "benchmarks.impatience", "--pause=api", f"--outage={outage}", "--rate=600"]
done = subprocess.run([*command, "--seconds=56"], capture_output=True, text=True)
print(done.stdout or done.stderr)
if done.returncode:
    sys.exit(2)
last = [[int(count) for count in row.split()] for row in done.stdout.splitlines()[-3:]]
sys.exit(int(sum(row[3] for row in last) > sum(row[1] for row in last)))
