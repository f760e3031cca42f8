"""Runs new and changed tests again and again: `make repeat`. One that fails 1 run in 15 passes most single trials."""

import argparse
import ast
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HUNK = re.compile(r"^@@ \S+ \+(\d+)(?:,(\d+))? @@", re.MULTILINE)
FILES = ":(glob)tests/**/test_*.py"


def git(root: Path, *words: str) -> str:
    return subprocess.run(["git", *words], cwd=root, check=True, stdout=subprocess.PIPE, text=True).stdout


def tests_in(file: Path) -> dict[str, range]:
    """Each test's lines, with its decorators."""
    return {
        node.name: range(min(one.lineno for one in [node, *node.decorator_list]), node.end_lineno + 1)
        for node in ast.parse(file.read_text()).body
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef) and node.name.startswith("test_")
    }


def changed_tests(root: Path, since: str) -> list[str]:
    """Those whose own lines differ from where the checkout left that commit, whether committed or not."""
    base = git(root, "merge-base", since, "HEAD").strip()
    found = git(root, "ls-files", "--others", "--exclude-standard", FILES).splitlines()
    for name in git(root, "diff", "--name-only", "--diff-filter=d", base, "--", FILES).splitlines():
        hunks = HUNK.findall(git(root, "diff", "--unified=0", base, "--", name))
        lines = {int(first) + n for first, count in hunks for n in range(max(int(count or 1), 1))}
        found += [f"{name}::{test}" for test, own in tests_in(root / name).items() if lines.intersection(own)]
    return found


def passes(tests: list[str], folder: Path) -> bool:
    """A run that fails keeps its output and its folders."""
    with (log := folder.with_suffix(".log")).open("w") as output:
        argv = [sys.executable, "-m", "pytest", "-q", "-m", "not known", f"--basetemp={folder}", *tests]
        if subprocess.run(argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output).returncode:
            print(f"A run failed: see {log}", flush=True)
            return False
    shutil.rmtree(folder, ignore_errors=True)
    log.unlink()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.repeat", description=__doc__)
    parser.add_argument("tests", nargs="*", help="as pytest names them; by default, the new and changed ones")
    parser.add_argument("--since", default="@{upstream}", help="the commit to compare with (default: %(default)s)")
    parser.add_argument("--times", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=2)
    given = parser.parse_args()
    if not (tests := given.tests or changed_tests(Path.cwd(), given.since)):
        print(f"No test has changed since {given.since}.")
        return 0
    print(*tests, sep="\n", flush=True)
    (home := Path(tempfile.mkdtemp(prefix="repeat-"))).chmod(0o755)  # PostgreSQL does not run as root.
    with ThreadPoolExecutor(given.jobs) as pool:
        passed = sum(pool.map(lambda number: passes(tests, home / str(number)), range(given.times)))
    print(f"{passed} of {given.times} runs passed.")
    if passed < given.times:
        return 1
    shutil.rmtree(home)
    return 0


if __name__ == "__main__":
    sys.exit(main())
