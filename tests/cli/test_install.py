"""Installs Kestrel away from the checkout, as an ordinary user with an empty home, and does the main job."""

import os
import shutil
import subprocess
import sys
import tempfile
import zipfile
from configparser import ConfigParser
from pathlib import Path

import pytest

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]
CHECKOUT = Path(__file__).parents[2]
NOBODY = 65534
MAKE_VENV = "source/deploy/make_venv.py"
AUTHORITIES = "-c 'import os, ssl; print(*map(os.path.realpath, ssl.get_default_verify_paths()[3::2]))'"


class User:
    def __init__(self, home):
        self.home, self.as_root = home, os.geteuid() == 0
        # Root's own Python may lie in a home that others cannot enter.
        self.python = (self.as_root and shutil.which("python3", path=os.defpath)) or sys.executable
        ours = ("KESTREL_", "XDG_", "PYTHON")
        self.environment = {key: value for key, value in os.environ.items() if not key.startswith(ours)}
        self.environment |= {"HOME": str(home), "PATH": os.defpath, "KESTREL_CORES": "1"}

    def take_home(self):
        if self.as_root:
            subprocess.run(["chown", "-R", f"{NOBODY}:{NOBODY}", self.home], check=True)

    def run(self, line, *, succeeds=True, **options):
        who = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if self.as_root else {}
        result = subprocess.run(
            line, shell=True, cwd=self.home, env=self.environment, capture_output=True, text=True, **who, **options
        )
        assert (result.returncode == 0) == succeeds, f"{line}\n{result.stdout}{result.stderr}"
        return result.stdout + result.stderr

    def install(self, venv, requirement, maker="-m venv"):
        self.run(f"{self.python} {maker} {venv} && {venv}/bin/pip install --quiet {requirement}")


@pytest.fixture(scope="module")
def user():
    with tempfile.TemporaryDirectory(prefix="kestrel-user-") as name:
        user, source = User(Path(name)), Path(name) / "source"
        for folder in "src", "deploy", "requirements":
            shutil.copytree(CHECKOUT / folder, source / folder, ignore=shutil.ignore_patterns("__pycache__"))
        for file in CHECKOUT.glob("*"):
            if file.is_file() and file.name != ".git":  # In a linked work tree it would lead git to the real one.
                shutil.copy(file, source)
        user.take_home()
        user.run("cd source && git init -q && git add . && git -c user.name=u -c user.email=u@u commit -qm all")
        user.run(f"{user.python} -m venv build && build/bin/pip wheel --quiet --no-deps --wheel-dir dist ./source")
        user.run("mkdir run7 && for n in 1 2 3; do head -c 100000 /dev/urandom > run7/$n.dat; done")
        user.install("client", "dist/*.whl")
        yield user


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_the_main_job_works_and_a_bare_client_can_use_it(user, origin):
    (wheel,) = user.home.glob("dist/*.whl")
    requirement = (
        f"{wheel}[server]" if origin == "wheel" else f"kestrel-dm[server] @ git+file://localhost{user.home}/source"
    )
    user.install(origin, f"'{requirement}'", MAKE_VENV if origin == "wheel" else "-m venv")
    if origin == "wheel":
        assert "Python 3.15." in user.run("wheel/bin/python --version")
        assert user.run(f"wheel/bin/python {AUTHORITIES}") == user.run(f"{user.python} {AUTHORITIES}")
    kestrel = f"KESTREL_DIR={origin}.cluster {origin}/bin/kestrel"
    user.run(f"{kestrel} up --detach --until-exit-of={os.getpid()}")
    try:
        user.run(f"{kestrel} upload run7 --to GENEVA_DISK --dataset demo:run7")
        user.run(f"{kestrel} rule add demo:run7 'one copy on disk in Asia' --wait --timeout 120s")
        config = ConfigParser(interpolation=None)
        config.read(user.home / f"{origin}.cluster" / "rucio.cfg")
        url, ca_file, password = (config["client"][key] for key in ("rucio_host", "ca_cert", "password"))
        user.run(f"client/bin/kestrel login {url} -u root --ca-file {ca_file} --password-stdin", input=password)
        user.run(f"client/bin/kestrel download demo:run7 --where continent=asia --to {origin}.out")
        user.run(f"diff -r run7 {origin}.out")
        assert "overview" in user.run(f"curl --silent --fail --cacert {ca_file} {url}/ui/views/overview.js")
        user.run(f"{kestrel} check")
    finally:
        user.run(f"{kestrel} down")


def test_the_wheel_has_every_file_of_the_package_and_of_a_deployment(user):
    source = user.home / "source"
    with zipfile.ZipFile(*user.home.glob("dist/*.whl")) as wheel:
        packed = set(wheel.namelist())
    assert {str(path.relative_to(source / "src")) for path in source.glob("src/**/*") if path.is_file()} <= packed
    shared = user.home / "client/share/kestrel"
    assert set(os.listdir(shared)) == set(os.listdir(source / "deploy")) - {"make_venv.py"}
    assert os.access(shared / "kestrel-checksum", os.X_OK)


def test_the_client_alone_is_small_and_says_what_the_server_needs(user):
    installed = {line.partition("==")[0].split()[0] for line in user.run("client/bin/pip freeze").splitlines()}
    assert installed == {"kestrel-dm", "click", "msgspec", "pycurl"}
    assert "upload" in user.run("client/bin/kestrel --help")
    assert "[server]" in user.run("client/bin/kestrel up", succeeds=False)


def test_with_no_network_an_environment_gets_the_machines_own_python(user):
    assert "be slower" in user.run(f"PIP_NO_INDEX=1 {user.python} {MAKE_VENV} offline")
    assert user.run("offline/bin/python --version") == user.run(f"{user.python} --version")
    assert "already" in user.run(f"{user.python} {MAKE_VENV} offline", succeeds=False)
