"""Programs that are not Python (PostgreSQL, etcd), installed from conda-forge on first use."""

import asyncio
import hashlib
import os
import re
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes.locks import locked

POSTGRESQL = "postgresql 18.*"
ETCD = "etcd"


def program(name: str) -> Path:
    """One of the catalogue's programs. KESTREL_BINARIES names a folder that holds them, for hosts with no network."""
    given = os.environ.get("KESTREL_BINARIES")
    if not given:
        return install(ETCD if name.startswith("etcd") else POSTGRESQL) / name
    if not (path := Path(given).absolute() / name).is_file():
        raise LaunchError(f"KESTREL_BINARIES names {given}, but there is no program {name!r} in that folder.")
    return path


def install(*packages: str, prefix: Path | None = None) -> Path:
    """Returns the `bin` folder of these conda-forge packages. Many processes may ask at once; one installs.

    The programs have their own path compiled in, so a prefix works only where it was installed.
    """
    prefix = prefix or _cache() / _folder_name(packages)
    complete = prefix / ".complete"
    if not complete.exists():
        prefix.parent.mkdir(parents=True, exist_ok=True)
        with locked(prefix.with_name(f"{prefix.name}.lock")):
            if not complete.exists():
                print(f"Installing {', '.join(packages)} from conda-forge into {prefix} ...", file=sys.stderr)
                shutil.rmtree(prefix / "conda-meta", ignore_errors=True)  # Distrust an interrupted attempt.
                with ThreadPoolExecutor(1) as thread:  # The caller may be running an event loop of its own.
                    thread.submit(asyncio.run, _download(packages, prefix)).result()
                complete.touch()
    return prefix / "bin"


def _cache() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "kestrel"


def _folder_name(packages: tuple[str, ...]) -> str:
    digest = hashlib.sha256("\n".join(sorted(packages)).encode()).hexdigest()[:8]
    return f"{re.split(r'[^A-Za-z0-9_-]', packages[0])[0]}-{digest}"


async def _download(packages: tuple[str, ...], prefix: Path) -> None:
    import rattler  # Slow to import, and needed only once.

    try:
        records = await rattler.solve(["conda-forge"], packages, virtual_packages=rattler.VirtualPackage.detect())
        await rattler.install(records, prefix, show_progress=False)
    except Exception as error:  # Rattler's errors share no base class.
        raise LaunchError(
            f"Could not install {', '.join(packages)} from conda-forge: {error}\n"
            "On a host with no network, set KESTREL_BINARIES to a folder that holds the programs."
        ) from error
