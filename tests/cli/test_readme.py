"""Runs the README's commands. Those that start with `make` are what CI itself runs, and the demo has its own test."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
README = (ROOT / "README.md").read_text()


def test_the_readmes_commands_work(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", README, re.DOTALL)
    *commands, down = [line for block in blocks for line in block.splitlines() if not line.startswith("make ")]
    commands += re.findall(r"`(kestrel [^`]+)`", README.partition("## Known issues")[0])
    shutil.copytree(ROOT / "docs", tmp_path / "docs")
    environment = {key: value for key, value in os.environ.items() if not key.startswith("KESTREL_DIR")} | {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        "XDG_CONFIG_HOME": str(tmp_path),
    }

    def run(command):
        result = subprocess.run(command, shell=True, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, f"{command}\n{result.stdout}{result.stderr}"

    try:
        for command in commands:
            run(command)
    finally:
        run(down)
    assert (tmp_path / "run7" / "guide.md").read_bytes() == (ROOT / "docs" / "guide.md").read_bytes()
    shutil.rmtree(tmp_path / ".kestrel")


def test_the_readme_links_to_every_page_and_to_nothing_missing():
    links = {link.partition("#")[0] for link in re.findall(r"\]\(([^)]+)\)", README) if "://" not in link}
    assert [link for link in links if not (ROOT / link).exists()] == []
    assert {f"docs/{page.name}" for page in (ROOT / "docs").glob("*.md")} <= links
