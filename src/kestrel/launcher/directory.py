"""Where a cluster keeps what on one machine."""

import os
from dataclasses import dataclass
from pathlib import Path


def cell_folder(root: Path, cell: int) -> Path:
    """Within a machine's folder, or a backup's."""
    return root / "cells" / str(cell) if cell else root


@dataclass(frozen=True, slots=True)
class Identity:
    """The files with which a process proves who it is and recognises its peers."""

    folder: Path

    @property
    def ca_file(self) -> Path:
        return self.folder / "ca.pem"

    @property
    def cert_file(self) -> Path:
        return self.folder / "cert.pem"

    @property
    def key_file(self) -> Path:
        return self.folder / "key.pem"


@dataclass(frozen=True, slots=True)
class Directory:
    root: Path
    cell: int = 0  # The catalogue whose files and programs are meant. All else is the machine's.

    @property
    def home(self) -> Path:
        """Of this cell's catalogue."""
        return cell_folder(self.root, self.cell)

    def at(self, cell: int) -> "Directory":
        return Directory(self.root, cell)

    def program(self, *words: str) -> str:
        """The name under which one of this cell's programs is supervised and logs."""
        return "-".join((f"cell{self.cell}", *words) if self.cell else words)

    @property
    def plan(self) -> Path:
        return self.root / "plan.json"

    @property
    def own_options(self) -> Path:
        """What `kestrel up --set` has changed on a deployed machine, whose plan each deployment writes anew."""
        return self.root / "options.json"

    @property
    def roster(self) -> Path:
        return self.root / "processes.json"

    @property
    def renewal(self) -> Path:
        """The installation that the supervisor is asked to go on with."""
        return self.root / "renewal.json"

    @property
    def seen_eras(self) -> Path:
        return self.root / "eras"

    @property
    def catalogue_id(self) -> Path:
        return self.home / "catalogue.id"

    @property
    def may_be_new(self) -> Path:
        """It is there until cell 0 is known not to have been founded in place of a lost one."""
        return self.knew_catalogue.with_name("may-be-new")

    @property
    def knew_catalogue(self) -> Path:
        """It stays when `catalogue_id` is removed."""
        return self.home / "catalogue.known"

    @property
    def lock(self) -> Path:
        return self.root / "supervisor.lock"

    @property
    def client_config(self) -> Path:
        return self.root / "rucio.cfg"

    @property
    def next_password(self) -> Path:
        """Root's, from just before a catalogue gets it until it is in `client_config`."""
        return self.root / "restoring.password"

    @property
    def holds(self) -> Path:
        """The supervisor does not start a program while a file here has its name."""
        return self.root / "held"

    @property
    def identity(self) -> Identity:
        """For the API, the stand-in stores and PostgreSQL."""
        return Identity(self.root / "tls" / "service")

    @property
    def consensus_identity(self) -> Identity:
        """For etcd and Patroni, which obey any certificate of their authority, and so have one of their own."""
        return Identity(self.root / "tls" / "consensus")

    def make(self) -> None:
        """Users' files and the logs are for the cluster's owner alone. The root may be a folder that others share."""
        for name in ("stores", "logs"):
            (self.root / name).mkdir(0o700, parents=True, exist_ok=True)

    def authority(self, identity: Identity) -> Path:
        return self.root / "authorities" / identity.folder.name

    def machine(self, host: str) -> "Directory":
        """In a deployment's folder, what is to be copied to that host."""
        return Directory(self.root / "machines" / host)

    def machines(self) -> list["Directory"]:
        """A local cluster is its own only machine."""
        return (
            [self]
            if self.plan.exists()
            else [Directory(plan.parent) for plan in self.root.glob("machines/*/plan.json")]
        )

    @property
    def logs(self) -> Path:
        return self.root / "logs"

    def log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def store_root(self, store: str) -> Path:
        return self.root / "stores" / store / "files"

    def store_state(self, store: str) -> Path:
        return self.root / "stores" / store / "state"

    def postgres_data(self, node: str) -> Path:
        """Where it really is, if that is a link. Patroni would remove the link, and a clone cannot replace it."""
        data = self.home / node / "postgres"
        return Path(os.path.realpath(data)) if os.path.islink(data) else data

    def etcd_data(self, node: str) -> Path:
        """In the machine's folder, so that the node's disk can go back without taking any vote with it."""
        return self.home / f"{node}.etcd"
