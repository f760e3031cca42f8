"""A deployment of two cells has done steps 1 and 2 of a change of the database's password. A third cell is then added
as the manual says. The control changes no password.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
KESTREL = str(Path(sys.executable).with_name("kestrel"))
TOP = Path(tempfile.mkdtemp(prefix="kestrel-cells-"))
NET, PORT = f"127.0.{random.randrange(100, 250)}", random.randrange(20000, 30000)
SITE, API, CELLS = TOP / "site", TOP / f"{NET}.21", [TOP / f"{NET}.{11 + cell}" for cell in range(3)]


def call(folder, *words):
    env = os.environ | {"KESTREL_DIR": str(folder), "KESTREL_CORES": "1"}
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    return subprocess.Popen([KESTREL, *map(str, words)], env=env, text=True, **pipes)


def need(*calls):
    for one in calls:
        said, _ = one.communicate(timeout=300)
        if one.returncode:
            raise RuntimeError(said)
    return said


def copy_folders():
    for folder in (SITE / "machines").iterdir():
        if (TOP / folder.name).exists():
            shutil.copy(folder / "plan.json", TOP / folder.name)
        else:
            shutil.copytree(folder, TOP / folder.name)


def deploy(count):
    text = f'grid = "grid.toml"\ncells = {count}\nsettings.backup.to = ""\n[ports]\n'
    for number, name in enumerate(("api", "postgres", "patroni", "etcd", "etcd_peer", "stores")):
        text += f"{name} = {PORT + 10 * number}\n"
    for cell, folder in enumerate(CELLS[:count]):
        text += f'[[machines]]\nhosts = ["{folder.name}"]\nruns = ["catalogue", "daemons"]\ncells = [{cell}]\n'
    (TOP / "cluster.toml").write_text(f'{text}[[machines]]\nhosts = ["{API.name}"]\nruns = ["api", "stores"]\n')
    need(call(SITE, "deploy", TOP / "cluster.toml", "--to", SITE))
    copy_folders()


def scenario():
    (TOP / "grid.toml").write_text('[stores.A]\n[accounts.root]\nscopes = ["demo"]\n')
    deploy(2)
    need(*[call(folder, "up", "--detach") for folder in (*CELLS[:2], API)])
    if not CONTROL:
        need(call(SITE, "rotate", "database-password"))
        copy_folders()
        need(*[call(folder, "rotate", "database-password", "--admit") for folder in CELLS[:2]])
    need(call(SITE, "search", "demo:*"))
    deploy(3)
    need(call(CELLS[2], "up", "--detach"))
    end = time.monotonic() + 60
    while time.monotonic() < end:
        cells = json.loads(need(call(SITE, "cell", "list", "--json")))
        if [one["answering"] for one in cells] == [True] * 3:
            break
        time.sleep(2)
    print(need(call(SITE, "cell", "list")))
    print((search := call(SITE, "search", "demo:*")).communicate(timeout=200)[0])
    return len(cells) == 3 and search.returncode


try:
    code = 1 if scenario() else 0
    print("BUG SHOWN" if code else "no bug shown")
except Exception:
    traceback.print_exc()
    code = 2
finally:
    for stopping in [call(folder, "down") for folder in (*CELLS, API) if folder.exists()]:
        stopping.communicate()
    shutil.rmtree(TOP, ignore_errors=True)
sys.exit(code)
