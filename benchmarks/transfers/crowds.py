"""Many rules, datasets or containers on the same files, while another account's small rules keep coming."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import click

from benchmarks import background
from benchmarks.background import Dataset
from benchmarks.transfers import stage

STORES = [f"S{n}" for n in range(10)]
TRICKLE_RATE, LONGEST = 3, 400
SHARED = f"{stage.SCOPE}:shared"
UNSETTLED = """SELECT FROM dids d WHERE scope = 'mei' AND (EXISTS (SELECT FROM pending WHERE did = d.id)
    OR EXISTS (SELECT FROM rules WHERE did = d.id AND shortfall IS NOT NULL AND updated_at = created_at))"""


def popular(cluster, size):
    """`size` rules, each for two copies, on an open dataset that gains 2,000 files."""
    source, top = Dataset("source", 2000, (STORES[0],)), f"{stage.SCOPE}:popular"
    background.load(cluster.database_url, stage.SCOPE, [source])
    cluster.client.create_dataset(top)
    rules = _state(cluster, [_rule(top, n, copies=2) for n in range(size)])
    _until(cluster, rules, _is_ok)
    began = time.monotonic()
    cluster.client.attach(top, _names(source))
    _until(cluster, rules, lambda progress: progress["ok"] + progress["replicating"] == 4000)
    print(f"All {4000 * size:,} locks are made after {time.monotonic() - began:.1f} s.")
    return began, rules


def same_files(cluster, size):
    """`size` rules at once on the same 100 files."""
    background.load(cluster.database_url, stage.SCOPE, [Dataset("shared", 100, (STORES[0],))])
    return time.monotonic(), _state(cluster, [_rule(SHARED, n) for n in range(size)])


def many_datasets(cluster, size):
    """A rule on a container of `size` datasets, which all hold the same 10 files."""
    members = _dids(_ten_files(cluster))
    parts = [{"scope": stage.SCOPE, "name": f"part{n}", "type": "DATASET", "dids": members} for n in range(size)]
    for start in range(0, size, 50):
        cluster.client.post("/dids", parts[start : start + 50])
    cluster.client.post(f"/dids/{stage.SCOPE}/top", {"type": "CONTAINER"})
    cluster.client.attach(f"{stage.SCOPE}:top", [f"{stage.SCOPE}:part{n}" for n in range(size)])
    return _one_rule(cluster, "top")


def chain(cluster, size):
    """A rule on a chain of `size` containers."""
    _ten_files(cluster)
    for n in range(size):
        child = _dids([f"{stage.SCOPE}:link{n - 1}" if n else SHARED])
        cluster.client.post(f"/dids/{stage.SCOPE}/link{n}", {"type": "CONTAINER", "dids": child})
    return _one_rule(cluster, f"link{size - 1}")


def stuck(cluster, size):
    """`size` rules that are stuck for quota. It prints what they cost while nothing happens."""
    names, top = _ten_files(cluster), f"{stage.SCOPE}:growing"
    cluster.cli("quota", "set", "cho", "*", "1B")
    cluster.client.create_dataset(top)
    rules = _state(cluster, [_rule(top, n) for n in range(size)])
    cluster.client.attach(top, names[:1])
    _until(cluster, rules, lambda progress: progress["state"] == "STUCK")
    return None, rules


def no_quota(cluster, size):
    """`size` rules of an account with 1 kB of quota, on its dataset, which gains 200 files that nothing else keeps."""
    loose, top = Dataset("loose", 200, (STORES[0],), ruled=False, attached=False), "mei:popular"
    background.load(cluster.database_url, stage.SCOPE, [loose])
    _accounts(cluster, ["mei"], "1kB")
    with cluster.client_as("mei", "mei's password") as mei:
        mei.create_dataset(top)
        wishes = [{"did": top, "where": f"{STORES[0]}|site=x{n}", "account": "mei"} for n in range(size)]
        _until(cluster, _state(cluster, wishes), _is_ok)
        began = time.monotonic()
        mei.attach(top, _names(loose))
    cluster.wait_until(lambda: not cluster.sql(UNSETTLED), LONGEST)
    print(f"All {size:,} rules are stuck, and have been tried again, after {time.monotonic() - began:.1f} s.")
    return began, []


def many_accounts(cluster, size):
    """A rule for each of `size` accounts, at once, on the same 100 files, where they are."""
    background.load(cluster.database_url, stage.SCOPE, [Dataset("shared", 100, (STORES[0],))])
    _accounts(cluster, names := [f"user{n}" for n in range(size)], "1TB")
    return time.monotonic(), _state(cluster, [{"did": SHARED, "where": STORES[0], "account": name} for name in names])


SHAPES = {
    shape.__name__.replace("_", "-"): shape
    for shape in (popular, same_files, many_accounts, no_quota, many_datasets, chain, stuck)
}


def _accounts(cluster, names, quota):
    """The first has a scope, and a password."""
    own = f"""scopes = ["{names[0]}"]\npassword = "{names[0]}'s password"\n"""
    (grid := cluster.dir / "more.toml").write_text(
        "".join(f'[accounts.{name}]\nquotas = {{ "*" = "{quota}" }}\n{own * (name == names[0])}' for name in names)
    )
    cluster.cli("apply", grid, "--yes")


def _ten_files(cluster):
    background.load(cluster.database_url, stage.SCOPE, [shared := Dataset("shared", 10, (STORES[0],))])
    return _names(shared)


def _names(dataset):
    return [f"{stage.SCOPE}:{dataset.file(n)}" for n in range(dataset.files)]


def _dids(names):
    return [dict(zip(("scope", "name"), name.split(":"), strict=True)) for name in names]


def _rule(did, number, copies=1):
    """An account may not state the same rule twice, so each spells its number in stores that it then leaves out."""
    wanted = "|".join(random.Random(number).sample(STORES[1:], copies))
    digits = "|".join(STORES[int(digit)] for digit in str(number))
    return {"did": did, "where": f"(({digits})\\({digits}))|{wanted}", "copies": copies, "account": "cho"}


def _state(cluster, rules):
    answers = []
    for start in range(0, len(rules), 500):
        answers += cluster.client.post("/v1/rules", {"rules": rules[start : start + 500]})
    assert not (refusals := [answer["error"] for answer in answers if answer["error"]]), refusals[0]
    return [answer["id"] for answer in answers]


def _one_rule(cluster, name):
    cluster.wait_until(lambda: not cluster.sql("SELECT FROM pending LIMIT 1"), LONGEST)
    return time.monotonic(), _state(cluster, [_rule(f"{stage.SCOPE}:{name}", 0)])


def _is_ok(progress):
    return progress["state"] == "OK"


def _until(cluster, rules, reached):
    give_up, left = time.monotonic() + LONGEST, list(rules)
    while left:
        assert time.monotonic() < give_up, f"{len(left)} rules are unfinished after {LONGEST} s"
        found = cluster.client.post("/v1/rules/progress", {"ids": left[:100]})
        waiting = [rule for rule in left[:100] if not reached(found[rule])]
        left = waiting + left[100:]
        time.sleep(0.05 if waiting else 0)


def _cpu(cluster):
    return stage.cpu_seconds(cluster, "evaluator"), stage.cpu_seconds(cluster, "catalogue")


def _idle_cores(cluster):
    before = sum(_cpu(cluster))
    time.sleep(20)
    return (sum(_cpu(cluster)) - before) / 20


@click.command(help="\n\n".join([__doc__, *(f"{name}: {shape.__doc__}" for name, shape in SHAPES.items())]))
@click.argument("shape", type=click.Choice(SHAPES))
@click.option("--size", default=1000)
@stage.folder_option
def crowds(shape, size, folder):
    chance, finished = random.Random(), threading.Event()
    links = [chance.sample(STORES, 2) for _ in range(LONGEST * TRICKLE_RATE)]
    small = [Dataset(f"small{n}", stage.small_size(chance), (source,)) for n, (source, _) in enumerate(links)]
    with stage.running(dict.fromkeys(STORES, ""), {}, folder) as cluster, ThreadPoolExecutor(1) as thread:
        background.load(cluster.database_url, stage.SCOPE, small)
        others, start = stage.TimedRules(cluster.client), time.time()

        def trickle():
            for n, (dataset, (_, store)) in enumerate(zip(small, links, strict=True)):
                if not finished.is_set():
                    others.add("small", dataset.name, store, "ada", start + n / TRICKLE_RATE)

        sending, idle = thread.submit(trickle), _cpu(cluster)
        try:
            began, rules = SHAPES[shape](cluster, size)
            if began and rules:
                _until(cluster, rules, _is_ok)
                print(f"All {len(rules):,} rules are OK after {time.monotonic() - began:.2f} s.")
        finally:
            finished.set()
            sending.result()
            others.finish(30)
            print(f"Another account: {others.summary('small')}")
        evaluator, catalogue = (after - before for before, after in zip(idle, _cpu(cluster), strict=True))
        print(f"In all, the evaluator used {evaluator:.1f} s of CPU, and the catalogue {catalogue:.1f} s.")
        for _ in range(0 if began else 3):
            print(f"The evaluator and the catalogue use {_idle_cores(cluster):.2f} cores.")
        cluster.check()
