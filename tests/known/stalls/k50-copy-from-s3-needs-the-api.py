"""A rule must be met while both its stores are reachable, even if the destination cannot pull by way of the API.

The file is at a real SeaweedFS. B is cut from the API's port, by the switch behind `kestrel fault cut`, and reaches
all else. In the control it is not cut.
"""

import os
import sys
from urllib.parse import urlsplit

from lab import CONTROL, grid, run, until

sys.path.insert(0, os.getcwd())
from kestrel.launcher.directory import Directory
from kestrel.standin.peers import CUT, set_ways
from tests.support.seaweed import Seaweed


def story(lab):
    mei, directory = lab.client("mei"), Directory(lab.dir)
    with Seaweed(lab.top / "s3", directory.identity) as server:
        lab.k(
            "store",
            "add",
            "CLOUD",
            "--kind",
            "s3",
            "--url",
            server.bucket("CLOUD").store.url,
            "--keys",
            server.keys_file,
        )
        mei.make("mei:run")
        mei.upload("CLOUD", "mei:run", "mei:f")
        if not CONTROL:
            set_ways(directory.store_state("B"), {urlsplit(lab.url).port: CUT})
        rule = mei.rule("mei:run", "B")
        if not until(lambda: mei.state(rule) == "OK", 120):
            print(lab.k("rule", "explain", rule, check=False).stdout)
            return f"after 2 minutes the rule is {mei.state(rule)}, although Kestrel reaches both stores"


run(grid({"B": ""}), story)
