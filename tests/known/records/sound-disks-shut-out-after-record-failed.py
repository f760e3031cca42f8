"""The machine's records cannot be written from 3 s before a clean stop. They are mended, and no disk is touched.

--control: they stay writable.
"""

import subprocess
import time

from lab import CONTROL, grid, run

from kestrel.launcher.directory import Directory
from kestrel.launcher.plan import Plan


def story(lab):
    lab.start(grid({"A": ""}), options=("--ha",)).client("mei").make("mei:d")
    nodes = Plan.load(folder := Directory(lab.dir)).groups(folder)[0].nodes.values()
    records = [node.odometer.record for node in nodes]
    try:
        if not CONTROL:  # Stands for a folder that has become read-only. It needs root.
            subprocess.run(["chattr", "+i", *records], check=True)
        time.sleep(3)
        lab.down()
    finally:
        subprocess.run(["chattr", "-i", *records])
    try:
        failed = subprocess.run([lab.command, "up", "--dir", lab.dir, "--detach"], timeout=75).returncode
    except subprocess.TimeoutExpired:
        failed = True
    if failed:
        for log in lab.dir.glob("logs/supervisor*"):
            print(log.read_text()[-2000:])
        return "three sound disks, and the cluster does not start"
    lab.connect().client("mei").get("/dids/mei/d")


run(story)
