#!/usr/bin/env python3
"""A new cluster restores an older off-site copy, and then the whole folder with --to. It takes the rest as seen.

--control leaves out the first restore. --trusted-first gives the FIRST restore --trust-backup, and watches an
erasure too.
"""

import shutil
import sys

from operator_lab import CONTROL, main, moment, say, until

TRUSTED = ["--trust-backup"] * ("--trusted-first" in sys.argv)


def scenario(cluster):
    old, new = cluster("old"), cluster("new")
    folder, copy = old.home / "backup", old.home / "off-site"
    old.up(backup__to=folder)
    old.upload("demo:run7", "precious")
    old.run("erase", "demo:run7", "--yes")
    old.down()
    shutil.copytree(folder, copy)
    old.up(grid=None)
    old.run("account", "add", "mallory")
    wanted = moment()
    old.run("erase", "demo:run7", "--undo")
    old.run("account", "suspend", "mallory")
    old.upload("demo:run8", "newer")
    old.down()  # For good.

    new.up(erasure__window="20s")
    for store in (old.dir / "stores").iterdir():
        shutil.copytree(store / "files", new.dir / "stores" / store.name / "files", dirs_exist_ok=True)
    if not CONTROL:
        new.show("restore", copy, "--yes", *TRUSTED)
    new.show("restore", folder, "--to", wanted, "--yes")
    until(lambda: new.run("account", "list", check=False).returncode == 0, 60, "the API")
    account = [line for line in new.run("account", "show", "mallory").stdout.splitlines() if "Status" in line]
    listed = "demo:newer" in max(new.dir.glob("lost-*.csv")).read_text()
    erasures = [one["did"] for one in new.json("erase", "--list")]
    say(f"The suspended account: {account}. The newer file is listed as lost: {listed}. Erasures: {erasures}.")
    return "suspended" not in account[0].lower() or not listed or erasures


main(scenario)
