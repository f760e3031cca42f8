"""The addresses of the catalogue's nodes, and one node as its own machine sees it."""

import shutil
import ssl
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import quote

import aiohttp
import msgspec

from kestrel.launcher.database import data_folder
from kestrel.launcher.database.postgres import ADMIN, OWNER
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha.odometer import Odometer

NODE_NAMES = ("catalogue-1", "catalogue-2", "catalogue-3")
LEAST_ROOM = 128 * 2**20  # Etcd takes its room in steps of half of this.


class Address(msgspec.Struct, frozen=True):
    name: str
    host: str
    postgres: int
    patroni: int
    etcd: int
    etcd_peer: int

    def https(self, port: int) -> str:
        return f"https://{self.host}:{port}"


def tls_url(user: str, password: str, addresses: Iterable[Address], directory: Directory) -> str:
    """For the administrator's own database, or else the catalogue's."""
    hosts = ",".join(f"{address.host}:{address.postgres}" for address in addresses)
    ca_file, database = quote(str(directory.identity.ca_file)), ADMIN if user == ADMIN else OWNER
    return f"postgresql://{user}:{password}@{hosts}/{database}?sslmode=verify-full&sslrootcert={ca_file}"


@dataclass(frozen=True, slots=True)
class Node:
    directory: Directory
    address: Address
    group: list[Address]  # All three, this one included.
    bind: str
    admin_password: str = field(repr=False)

    @property
    def name(self) -> str:
        return self.address.name

    @property
    def others(self) -> list[Address]:
        return [address for address in self.group if address != self.address]

    @property
    def hosts(self) -> str:
        return " ".join(address.host for address in self.group)

    @property
    def data(self) -> Path:
        return self.directory.postgres_data(self.name)

    @property
    def disk_is_full(self) -> bool:
        with suppress(FileNotFoundError):
            disks = {self.data.parent, self.directory.etcd_data(self.name)}
            return any(shutil.disk_usage(disk).free < LEAST_ROOM for disk in disks if disk.exists())
        return False

    def file(self, suffix: str) -> Path:
        """A small file of this node. It lies outside the folder of its disk, and so outlives that."""
        return self.directory.home / f"{self.name}.{suffix}"

    @property
    def odometer(self) -> Odometer:
        beside_log = self.directory.etcd_data(self.name) / "count"
        return Odometer(beside_log, data_folder.beside(self.data, "etcd-count"), self.file("etcd-lock"))

    def admin_url(self, address: Address) -> str:
        return tls_url(ADMIN, self.admin_password, [address], self.directory)

    def tls(self, *, server: bool = False) -> ssl.SSLContext:
        """Either end shows a catalogue machine's certificate."""
        identity = self.directory.consensus_identity
        purpose = ssl.Purpose.CLIENT_AUTH if server else ssl.Purpose.SERVER_AUTH
        tls = ssl.create_default_context(purpose, cafile=identity.ca_file)
        tls.verify_mode = ssl.CERT_REQUIRED
        tls.load_cert_chain(identity.cert_file, identity.key_file)
        return tls

    def session(self, patience: float = 2) -> aiohttp.ClientSession:
        """For etcd and Patroni."""
        connector = aiohttp.TCPConnector(ssl=self.tls())
        return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(total=patience))


async def ask_patroni(
    session: aiohttp.ClientSession, address: Address, verb: str, route: str, body: object = None
) -> dict[str, Any]:
    """Its answer, or nothing if it gives none."""
    with suppress(aiohttp.ClientError, TimeoutError):
        url = f"{address.https(address.patroni)}/{route}"
        async with session.request(verb, url, json=body) as response:
            answer: dict[str, Any] = await response.json()
            return answer
    return {}
