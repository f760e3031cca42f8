"""Runs the load, which is the program in go/load."""

import math
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import asdict

from benchmarks.mix import programs, real
from benchmarks.mix.records import Seen
from benchmarks.mix.scenario import LEAD, LOOKUPS, PAUPER, RULE_LIMIT, SCOPE, UPLOADS
from kestrel.standin.spec import PREFIX

K_A_PROCESS = 30  # It uses at most one core, and its own queueing counts as delay: at 50 it was 70% busy.


class Load:
    """One process, which plays some of the parts."""

    def __init__(self, stack, orders_file, start, parts):
        self._output = stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
        command = programs.program("load"), orders_file, *map(str, (start, *parts))
        # Linux may share time between sessions first. In one session, the load's processes would count as one program.
        self._process = stack.enter_context(subprocess.Popen(command, stdout=self._output, start_new_session=True))
        stack.callback(self._process.kill)  # Ctrl-C does not reach its session.
        self.pid = self._process.pid

    def require_no_failure(self):
        if self._process.poll():
            raise ValueError(f"A load process ended with {self._process.returncode}.")

    def wait(self):
        self._process.wait()
        self.require_no_failure()

    def seen(self):
        self._output.seek(0)
        return [msgspec.json.decode(line, type=Seen, strict=False) for line in self._output]  # Never is "inf".


@contextmanager
def running(run, start, parts, all_parts):
    with ExitStack() as stack, tempfile.NamedTemporaryFile() as file:
        if count := min(len(parts), math.ceil(run.scenario.shape.k * len(parts) / all_parts / K_A_PROCESS)):
            file.write(msgspec.json.encode(orders(run, all_parts)))
            file.flush()
        yield [Load(stack, file.name, start, parts[number::count]) for number in range(count)]


def orders(run, all_parts):
    """As go/load/orders.go reads them."""
    scenario, shape = run.scenario, run.scenario.shape

    def dataset(each):
        return {"name": each.name, "owner": each.owner, "files": each.files, "stores": each.stores}

    def work(each):
        return asdict(each) | {"needs_hung": scenario.needs_hung(each)}

    return {
        "apis": [urlsplit(url).netloc for url in run.urls],
        "authority": run.authority,
        "tokens": run.tokens,
        "seed": shape.seed,
        "parts": all_parts,
        "lead": LEAD,
        "first": shape.window.start,
        "stop": shape.window.stop,
        "end": shape.end,
        "uploads": 0 if "uploads" in shape.without else UPLOADS * shape.k,
        "lookups": 0 if "lookups" in shape.without else LOOKUPS * shape.k,
        "oldest": shape.oldest,
        "stream": real.STREAM if shape.real else 0,
        "rule_limit": RULE_LIMIT,
        "scope": SCOPE,
        "pauper": PAUPER,
        "hung": scenario.hung,
        "mishaps": shape.mishaps,
        "prefix": PREFIX,
        "accounts": scenario.accounts,
        "popular": list(map(dataset, scenario.popular)),
        "big": dataset(scenario.big),
        "archive": asdict(scenario.archive) | {"patterns": list(map(dataset, scenario.archive.patterns))},
        "rules": list(map(work, scenario.rules)),
        "streams": [list(map(work, stream)) for stream in scenario.streams],
        "losses": [work(loss) | {"dataset": dataset(loss.dataset)} for loss in scenario.losses],
        "big_rule": work(scenario.big_rule) if scenario.big.files else None,
    }
