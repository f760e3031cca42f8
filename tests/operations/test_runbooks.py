"""Runs every command in the runbooks, in their order, on a cluster that has something for each to work on."""

import re
import shlex
from pathlib import Path

from tests.support.stored import rglob_at

TEXT = (Path(__file__).parents[2] / "docs/runbooks.md").read_text()
COMMAND = re.compile(r"^kestrel (.+)$|`kestrel ([^`]+)`", re.MULTILINE)
ONLY_NAMED = {"apply", "restore --in-place"}  # The second would sign everyone out. test_own_server.py runs it.


def test_every_command_works(site, upload):
    data, doomed = upload("HOME"), upload("OLD", 1)
    site.cli("erase", data.did, "--yes")
    names = {"DATASET": data.did, "FILE": doomed.files[0], "RULE": upload("HOME").rule, "STORE": "OLD"}
    names |= {"OTHER_STORE": "NEAR", "ACCOUNT": "mei", "HEIR": "omar", "EXPRESSION": "OLD"}
    commands = [line or span for line, span in COMMAND.findall(TEXT)]
    assert len(commands) > 30
    for command in dict.fromkeys(commands):
        if command.startswith("audit declare-lost") and "--dry-run" not in command:
            rglob_at(site.store_root("OLD"), f"{doomed.files[0].partition(':')[2]}.*")[0].unlink()
        if command not in ONLY_NAMED:
            site.cli(*(names.get(word, word) for word in shlex.split(command)))
    [query] = re.findall(r"```sql\n(.+?)```", TEXT, re.DOTALL)
    assert site.sql(query) == []
    assert "OLD" not in [store["name"] for store in site.json("store", "list")]
