"""The API's, the daemons' and the stores' programs on one machine."""

import os
import sysconfig

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import readers, standins
from kestrel.launcher.processes.supervisor import Program, kestrel_run
from kestrel.model import byte_scale
from kestrel.model.node import API_ROLES
from kestrel.standin.spec import StandinSpec

URGENT_ROLES = (*API_ROLES, "evaluator", "mover")  # Somebody is waiting for these.
# Python's objects then lie on huge pages. That saves 5% of the CPU, for 10 to 110 MB in each process of a busy role,
# and 170 kB more for each TLS connection.
HUGE_PAGES = {"PYTHONMALLOC": "mimalloc", "MIMALLOC_ALLOW_LARGE_OS_PAGES": "1"}
BUSY_ROLES = (*URGENT_ROLES, "reaper")


def _heap(role: str) -> dict[str, str]:
    able = sysconfig.get_config_var("WITH_MIMALLOC") and "PYTHONMALLOC" not in os.environ
    return HUGE_PAGES if able and role in BUSY_ROLES else {}


def services(plan: Plan, directory: Directory) -> list[Program]:
    """Those of the directory's cell."""
    return [
        Program(
            role,
            directory.program(role, str(number)),
            kestrel_run(role),
            _heap(role) | plan.environment(directory) | {byte_scale.VARIABLE: str(plan.options["model.byte_scale"])},
            background=role not in URGENT_ROLES,
            outlasts_failures=plan.deployed and directory.cell > 0,
            cell=directory.cell,
            keeps_port=(plan.bind, plan.api_port) if role == "api" and count == 1 else None,
        )
        for role, count in plan.processes_in(directory.cell).items()
        for number in range(1, count + 1)
    ]


def stores(plan: Plan, directory: Directory) -> list[Program]:
    tls = directory.identity
    programs = []
    for name, served in standins.by_process(plan.standins, plan.options).items():
        spec = StandinSpec(
            host=plan.host,
            bind=plan.bind,
            cert_file=str(tls.cert_file),
            key_file=str(tls.key_file),
            ca_file=str(tls.ca_file),
            issuer=plan.api_url,
            stores=[standin.spec(directory, plan.options) for standin in served],
        )
        path = directory.root / "specs" / f"{name}.json"
        write_private(path, msgspec.json.encode(spec), durable=False)
        programs.append(Program("store", name, kestrel_run("store", f"--spec={path}"), background=True))
    return programs + readers.programs(plan.readers, plan.reader_processes, plan.bind, directory)
