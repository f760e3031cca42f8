"""Floods a cluster that is pinned to one core (CORE), and prints what each kind of call met.

PYTHONPATH=. python journal/overload/one_core.py starts|reads|jobs RATE SECONDS [ACCOUNTS]
"""

import asyncio
import itertools
import json
import os
import random
import resource
import ssl
import sys
import tempfile
import time
import zlib
from collections import Counter, defaultdict

import aiohttp
import psutil

from tests.support.cluster import Cluster

kind, rate, seconds = sys.argv[1], float(sys.argv[2]), int(sys.argv[3])
N = int(sys.argv[4]) if len(sys.argv) > 4 else 1
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
ACC = ["by", *(f"f{n}" for n in range(N))]
GRID = "[stores.A]\n[stores.B]\n[stores.C]\n" + "".join(
    f'[accounts.{a}]\nscopes=["{a}"]\nquotas={{"*"="unlimited"}}\n' for a in ACC
)


async def main(c):
    tokens = c.client.post("/v1/tokens", {"accounts": ACC})["tokens"]
    url = c.url
    log, why, ids = [], Counter(), itertools.count()
    http = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=c.ca_file), limit=0),
        timeout=aiohttp.ClientTimeout(60),
    )

    async def call(a, what, m, p, body=None):
        t = time.monotonic()
        out = None
        try:
            async with http.request(
                m,
                p if p.startswith("http") else url + p,
                headers={"X-Rucio-Auth-Token": tokens[a]} if m != "PUT" else {},
                **({"data": body} if m == "PUT" else {"json": body}),
            ) as r:
                raw = await r.read()
                s = r.status
                if s >= 300:
                    why[a[0], what, s, raw[:130]] += 1
                else:
                    out = json.loads(raw) if r.content_type == "application/json" and raw else True
        except TimeoutError:
            s = "never"
        except (aiohttp.ClientError, OSError) as e:
            s = "broken"
            why[what, repr(e)[:80]] += 1
        log.append((t, a[0] + " " + what, s, time.monotonic() - t))
        return out

    async def must(*a):
        while (o := await call(*a)) is None:
            await asyncio.sleep(1)
        return o

    def files(a, n):
        i = next(ids)
        return [{"did": f"{a}:f{i}.{k}", "bytes": 4, "adler32": f"{zlib.adler32(b'abcd'):08x}"} for k in range(n)]

    async def job(a, n, first=must, rule=True):
        d = f"d{next(ids)}"
        t = time.monotonic()
        if not await first(a, "dataset", "POST", f"/dids/{a}/{d}", {"type": "DATASET"}):
            return
        if not (
            ts := await first(
                a, "start", "POST", "/v1/uploads", {"store": "A", "dataset": f"{a}:{d}", "files": files(a, n)}
            )
        ):
            return
        for x in ts:
            if x["error"]:
                why["ticket", str(x["error"])[:100]] += 1
                return
            await call(a, "put", "PUT", x["url"], b"abcd")
        while (
            st := {
                o["state"]
                for o in await must(a, "finish", "POST", "/v1/uploads/finish", {"attempts": [x["attempt"] for x in ts]})
            }
        ) != {"available"}:
            if "failed" in st:
                why["upload failed", a] += 1
                return
            await asyncio.sleep(1)
        if rule:
            [r] = await must(
                a, "rule", "POST", "/v1/rules", {"rules": [{"did": f"{a}:{d}", "copies": 2, "where": "B|C"}]}
            )
            if r["error"]:
                why["rule", str(r["error"])[:100]] += 1
                return
            while (await must(a, "progress", "POST", "/v1/rules/progress", {"ids": [r["id"]]}))[r["id"]][
                "state"
            ] != "OK":
                await asyncio.sleep(1)
        log.append((t, a[0] + " JOB", 200, time.monotonic() - t))
        return d

    sets = {a: await job(a, 3) for a in ACC}
    big = {a: await job(a, 400, rule=False) for a in ACC[1:2]} if kind == "reads" else {}
    if not log[-1][1].endswith("JOB") or None in sets.values():
        print(why)
        return

    async def flood():
        a = random.choice(ACC[1:])
        if kind == "jobs":
            await job(a, 10, call)
        if kind == "starts":
            await call(a, "start", "POST", "/v1/uploads", {"store": "A", "files": files(a, 100)})
        if kind == "reads":
            await call(a, "replicas", "POST", "/replicas/list", {"dids": [{"scope": "f0", "name": big["f0"]}]})

    async def by():
        await asyncio.gather(
            call("by", "did", "GET", f"/dids/by/{sets['by']}"),
            call("by", "replicas", "POST", "/replicas/list", {"dids": [{"scope": "by", "name": sets["by"]}]}),
            call("by", "rules", "GET", f"/dids/by/{sets['by']}/rules"),
            job("by", 2),
            call("f0", "own-did", "GET", f"/dids/f0/{sets['f0']}"),
        )

    log.clear()
    t0 = time.monotonic()
    fl, bys = [], []

    async def run_flood():
        for n in range(int(rate * seconds)):
            await asyncio.sleep(max(0, t0 + n / rate - time.monotonic()))
            fl.append(asyncio.create_task(flood()))
        await asyncio.wait(fl, timeout=420)

    f = asyncio.create_task(run_flood())
    while not f.done():
        bys.append(asyncio.create_task(by()))
        await asyncio.sleep(2)
    print("flood's calls and jobs ended at", round(time.monotonic() - t0), "unfinished", sum(not x.done() for x in fl))
    for _ in range(10):
        bys.append(asyncio.create_task(by()))
        await asyncio.sleep(2)
    await asyncio.wait(bys, timeout=100)
    print("bystander unfinished", sum(not x.done() for x in bys))
    for x in fl + bys:
        if x.done() and x.exception():
            why[repr(x.exception())] += 1
    for k in sorted({x[1] for x in log}):
        rows = [x for x in log if x[1] == k]
        w = defaultdict(float)
        for x in rows:
            w[int((x[0] - t0) // 10)] = max(w[int((x[0] - t0) // 10)], x[3])
        print(
            f"{k:12}", dict(Counter(x[2] for x in rows)), "worst by 10s:", *(f"{w[i]:.0f}" for i in range(max(w) + 1))
        )
    for k, v in why.most_common(14):
        print(v, k)
    for x in fl + bys:
        x.cancel()
    await asyncio.wait(fl + bys)
    await http.close()


cores = os.sched_getaffinity(0)
core = int(os.environ.get("CORE", max(cores)))
with tempfile.TemporaryDirectory() as d:  # noqa: SIM117
    with Cluster(d, {f"processes.{r}": 1 for r in ("api", "mover", "evaluator")}, grid=GRID) as c:
        for row in c.processes():
            p = psutil.Process(row["pid"])
            for q in [p, *p.children(True)]:
                try:
                    for t in q.threads():
                        os.sched_setaffinity(t.id, {core})
                except Exception:
                    pass
        os.sched_setaffinity(0, cores - {core})
        asyncio.run(main(c))
        t = time.monotonic()
        print(
            "check",
            c.cli("check", check=False, timeout=None).returncode,
            round(time.monotonic() - t),
            "load",
            os.getloadavg(),
        )
        for r in c.processes():
            try:
                ls = [line[:220] for line in c.log(r["program"]).splitlines() if "ERROR" in line or "WARN" in line]
            except Exception:
                continue
            if ls:
                print(r["name"], len(ls), ls[-2:])
