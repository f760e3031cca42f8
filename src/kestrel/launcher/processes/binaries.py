"""Programs that are not Python (PostgreSQL, etcd), installed from conda-forge on first use."""

import hashlib
import os
import re
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes.locks import locked

POSTGRESQL = "postgresql 18.*"
ETCD = "etcd"


def program(name: str) -> Path:
    """One of the catalogue's programs. KESTREL_BINARIES names a folder that holds them, for hosts with no network."""
    given = os.environ.get("KESTREL_BINARIES")
    if not given:
        return (install(ETCD) if name.startswith("etcd") else _postgres()) / name
    if not (path := Path(given).absolute() / name).is_file():
        raise LaunchError(f"KESTREL_BINARIES names {given}, but there is no program {name!r} in that folder.")
    return path


def postgres_version(folder: Path | None = None) -> str:
    argv = [str(folder / "postgres" if folder else program("postgres")), "--version"]
    said = subprocess.run(argv, capture_output=True, text=True, errors="replace", check=False)
    if not (found := re.search(r"\(PostgreSQL\) (\d+(\.\d+)?)", said.stdout)):
        raise LaunchError(f"{argv[0]} does not run: {said.stderr.strip()}")
    return found[1]


def update_postgres() -> tuple[str, str]:
    """Installs the latest minor version beside the one in use, for servers that start from now on. Returns both."""
    if given := os.environ.get("KESTREL_BINARIES"):
        raise LaunchError(f"KESTREL_BINARIES names {given}. Fill a new folder with `kestrel binaries`, and name it.")
    before = postgres_version()
    with locked((link := _updated()).with_name("update.lock")):
        folder = install(POSTGRESQL, prefix=link.with_name(f"{link.name}-{secrets.token_hex(4)}"))
        if _numbers(after := postgres_version(folder)) <= _numbers(before):
            shutil.rmtree(folder.parent)
            return before, before
        (draft := folder.parent / "link").symlink_to(folder)
        draft.replace(link)
    return before, after


def _numbers(version: str) -> list[int]:
    return list(map(int, version.split(".")))


def _updated() -> Path:
    return _cache() / f"{_folder_name((POSTGRESQL,))}-updated"


def _postgres() -> Path:
    return link.readlink() if (link := _updated()).exists() else install(POSTGRESQL)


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
                _download(packages, prefix)
                complete.touch()
    return prefix / "bin"


def _cache() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "kestrel"


def _folder_name(packages: tuple[str, ...]) -> str:
    digest = hashlib.sha256("\n".join(sorted(packages)).encode()).hexdigest()[:8]
    return f"{re.split(r'[^A-Za-z0-9_-]', packages[0])[0]}-{digest}"


def _download(packages: tuple[str, ...], prefix: Path) -> None:
    argv = [sys.executable, "-P", str(Path(__file__).with_name("conda_forge.py")), str(prefix), *packages]
    said = subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace", check=False)
    if said.returncode:
        raise LaunchError(
            f"Could not install {', '.join(packages)} from conda-forge: {said.stderr.strip()}\n"
            "On a host with no network, set KESTREL_BINARIES to a folder that holds the programs."
        )
