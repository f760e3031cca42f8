"""Makes a virtual environment whose Python is an optimised one from conda-forge: python3 make_venv.py FOLDER

That Python lies inside the folder, so whoever can read the one can run the other. If it cannot be had, the environment
gets the Python that runs this. journal/interpreter.md has what it gains.
"""

import shutil
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path

WANTED = "python 3.15.* *_cp315"
CHECKOUT = Path(__file__).absolute().parents[1]
INSTALL = """
import os, pathlib, sys
from kestrel.launcher.processes import binaries
binaries.install(sys.argv[1], prefix=pathlib.Path(sys.argv[2]))
os._exit(0)  # Rattler's threads may abort an interpreter that shuts down so soon after their work.
"""


def install(prefix: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        python, pins = f"{scratch}/bin/python", f"--constraint={CHECKOUT}/requirements/server.txt"
        pip = python, "-m", "pip", "install", "--quiet", "--disable-pip-version-check"
        subprocess.run([sys.executable, "-m", "venv", scratch], check=True)
        subprocess.run([*pip, pins, "py-rattler", "msgspec"], check=True)
        subprocess.run([python, "-B", "-c", INSTALL, WANTED, prefix], cwd=CHECKOUT / "src", check=True)


def trust_as_here(prefix: Path) -> None:
    """Its OpenSSL brings a list of authorities, which lacks those that this machine was given, such as the grid's."""
    ours = ssl.get_default_verify_paths()
    places = {"cert.pem": Path(ours.openssl_cafile), "certs": Path(ours.openssl_capath)}
    if any(there.exists() for there in places.values()):
        for name, there in places.items():
            link = prefix / "ssl" / name
            shutil.rmtree(link, ignore_errors=True)
            link.unlink(missing_ok=True)
            link.symlink_to(there)


def main(folder: Path) -> None:
    if (folder / "pyvenv.cfg").exists():
        sys.exit(f"{folder} is a virtual environment already. Remove it, or name another folder.")
    prefix = folder / "python-for-kestrel"
    try:
        install(prefix)
        trust_as_here(prefix)
        subprocess.run([prefix / "bin/python", "-m", "venv", folder], check=True)
    except (OSError, subprocess.CalledProcessError):
        print(f"Could not get {WANTED}, so Kestrel will use {sys.executable}, and be slower.", file=sys.stderr)
        shutil.rmtree(prefix, ignore_errors=True)
        sys.exit(subprocess.run([sys.executable, "-m", "venv", folder]).returncode)


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    main(Path(sys.argv[1]).absolute())
