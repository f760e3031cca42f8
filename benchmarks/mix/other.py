"""Times another checkout's Kestrel with this checkout's stores, load and judge.

    python -m benchmarks.mix.other CHECKOUT [the options of benchmarks.mix]

CHECKOUT gets a `.venv` with this Python if it has none, and is not otherwise changed. The run takes place in a copy.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.mix import programs
from kestrel.launcher.planning import fitting
from kestrel.model import readers
from kestrel.standin import log, pacing

MIX = Path(__file__).parent
THEIRS = ("staging.py", "trace.py")  # Like benchmarks/background.py, they know the schema.
# In place of the Python stand-in, since older versions do not look at the variable.
HANDOVER = f"""
import os, sys

def serve(spec):
    program = os.environ["{programs.HOOK}"]
    os.execv(program, [program, sys.argv[-1].removeprefix("--spec=")])
"""


# For versions up to 0.5, all of whose paths begin with the name.
NAME_IN = """

def name_in(path):
    return path.rpartition("/")[2].rpartition(".")[0]
"""


def combine(checkout, tree):
    """Returns the options that a run in that tree needs."""
    for part in ("src", "tests", "benchmarks"):
        shutil.copytree(checkout / part, tree / part)
    theirs = [name for name in THEIRS if (checkout / "benchmarks/mix" / name).exists()]
    shutil.rmtree(tree / "benchmarks/mix")
    shutil.copytree(MIX, tree / "benchmarks/mix", ignore=shutil.ignore_patterns("__pycache__"))
    for name in theirs:
        shutil.copy(checkout / "benchmarks/mix" / name, tree / "benchmarks/mix")
    (tree / "src/kestrel/standin/server.py").write_text(HANDOVER)
    shutil.copy(log.__file__, tree / "src/kestrel/standin")  # It reads what our stores write.
    for module, package in (pacing, "standin"), (readers, "model"):  # The judge imports them, for --real.
        if not (file := tree / "src/kestrel" / package / Path(module.__file__).name).exists():
            shutil.copy(module.__file__, file)
    if not (proxy := tree / "tests/support/proxy.py").exists():
        shutil.copy(MIX.parents[1] / "tests/support/proxy.py", proxy)
    if "def own_name" not in (tree / "src/kestrel/model/names.py").read_text():
        records = tree / "benchmarks/mix/records.py"
        records.write_text(records.read_text().replace("from kestrel.model.names import own_name\n", "") + NAME_IN)
    launcher = tree / "src/kestrel/launcher"
    if not (launcher / "planning").exists():  # Up to 0.5, the launcher's modules were in no packages.
        for file in (proxy, *(tree / "benchmarks/mix").glob("*.py")):
            file.write_text(re.sub(r"(kestrel\.launcher)\.(planning|processes)\b", r"\1", file.read_text()))
    if not any(launcher.rglob("fitting.py")):  # Such a version has no registrars either.
        sizing = launcher / "fitting.py"
        sizing.write_text(Path(fitting.__file__).read_text() + "del CORES_A_PROCESS[REGISTRAR]\n")
        with (tree / "src/kestrel/model/node.py").open("a") as roles:
            roles.write(f"REGISTRAR = {fitting.REGISTRAR!r}\n")
    programs.program("store")
    (tree / "build").symlink_to(programs.BUILT.parent)
    return [] if "trace.py" in theirs else ["--without=trace"]


def main(checkout, *options):
    checkout = Path(checkout).resolve()
    if not (checkout / "benchmarks/mix/staging.py").exists():
        raise SystemExit(f"Error: {checkout} is not a checkout of Kestrel.")
    subprocess.run(["make", "-s", "-C", checkout, f"PYTHON={sys.executable}", ".venv/dev.done"], check=True)
    with tempfile.TemporaryDirectory(prefix="kestrel-other-") as tree:
        command = checkout / ".venv/bin/python", "-P", "-m", "benchmarks.mix", *combine(checkout, Path(tree)), *options
        run = subprocess.Popen(command, env=os.environ | {"PYTHONPATH": f"{tree}:{tree}/src"})
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # The run gets it too, and needs the tree to stop its cluster.
        return run.wait()


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        raise SystemExit(__doc__)
    raise SystemExit(main(*sys.argv[1:]))
