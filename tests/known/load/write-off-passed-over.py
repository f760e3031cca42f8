"""Runs the wide fault test with the seed under which write-offs were never answered. It needs root."""

import subprocess
import sys
import tempfile

OPTIONS = ["--seed", "64109", "--seconds", "240", "-k", "0.5", "--wide"]

with tempfile.TemporaryDirectory() as folder:
    command = [sys.executable, "-m", "tests.faults", "run", f"{folder}/run", *OPTIONS]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
print(done.stdout)
sys.exit(1 if "BREACH of: Calls are answered while others are" in done.stdout else 2 if done.returncode else 0)
