"""A deployment of four machines on loopback addresses, in a Lab's folder."""

import shutil
import socket
import subprocess
from contextlib import suppress

import psutil
from lab import need, until

API, HOSTS = "127.0.0.1", ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


class Site:
    def __init__(self, lab, program="kestrel", settings=""):
        self.lab, self.program = lab, program
        names = ("api", "postgres", "patroni", "etcd", "etcd_peer", "stores")
        sockets = [socket.create_server(("", 0)) for _ in names]
        ports = "".join(f"{name} = {each.getsockname()[1]}\n" for name, each in zip(names, sockets, strict=False))
        [each.close() for each in sockets]
        (lab.top / "cluster.toml").write_text(
            f'grid = "grid.toml"\n[settings]\n{settings}\n[ports]\n{ports}'
            f'[[machines]]\nhosts = {HOSTS}\nruns = ["catalogue"]\n'
            f'[[machines]]\nhosts = ["{API}"]\nruns = ["api", "daemons", "stores"]\n'
        )
        need(
            subprocess.run(
                [program, "deploy", lab.top / "cluster.toml", "--to", lab.dir], capture_output=True
            ).returncode
            == 0,
            "deploy",
        )
        for host in (*HOSTS, API):
            self.start(host, new=True)
        need(until(lambda: all(map(self.is_ready, (*HOSTS, API))), 180), "no start")
        lab.sign_in()

    def start(self, host, new=False):
        folder = self.lab.dir / host
        if new:
            shutil.rmtree(folder, ignore_errors=True)
            shutil.copytree(self.lab.dir / "machines" / host, folder)
        with (folder / "up.log").open("w") as log:
            subprocess.Popen([self.program, "up", f"--dir={folder}"], cwd=folder, stdout=log, stderr=log)

    def said(self, host):
        return (self.lab.dir / host / "up.log").read_text()

    def is_ready(self, host):
        return "is ready" in self.said(host)

    def run(self, host, *words):
        return subprocess.run(
            [self.program, *words, f"--dir={self.lab.dir / host}"], capture_output=True, text=True, timeout=240
        )

    def switch_off(self, host):
        for _ in range(3):
            for process in self.lab.processes():
                with suppress(psutil.Error):
                    if process.cwd().startswith(str(self.lab.dir / host)):
                        process.kill()

    def roles(self):
        """The hosts of the primary, the synchronous standby and the third."""
        shutil.copy(self.lab.dir / HOSTS[0] / "catalogue-1.patroni.yml", self.lab.dir)
        return [HOSTS[int(name[-1]) - 1] for name in self.lab.settle()]
