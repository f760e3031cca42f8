"""A real S3 server: SeaweedFS from conda-forge, with its telemetry off."""

import json
import os
import re
import secrets
import shutil
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from fnmatch import fnmatch
from html import unescape

import requests

from kestrel.launcher.processes import binaries
from kestrel.model.access_keys import AccessKeys
from kestrel.model.stores import Store, StoreKind
from kestrel.storage.s3.signing import prefix_of, signed_url
from tests.support.cluster import wait_until
from tests.support.ports import held_ports
from tests.support.standins import store_ids, wait_for_port

KEYS = AccessKeys("kestrel-test", "not/to+be-shown-anywhere")


def program():
    return binaries.install("seaweedfs 4.18.*") / "weed"


class Seaweed:
    """It speaks https if it has an `identity`. All its ports are on loopback."""

    def __init__(self, folder, identity=None):
        self._folder, self._identity = folder, identity
        names = [f"{part}.port{more}" for part in ("s3", "master", "volume", "filer") for more in ("", ".grpc")]
        self._ports = dict(zip(names, held_ports(len(names)), strict=True))
        self.url = f"http{'s' * bool(identity)}://127.0.0.1:{self._ports['s3.port']}"
        self.keys_file = folder / "credentials"
        self.http = requests.Session()
        self.http.trust_env, self.http.verify = False, str(identity.ca_file) if identity else True

    def __enter__(self):
        (self._folder / "data").mkdir(parents=True)
        self.keys_file.write_text(f"[default]\naws_access_key_id = {KEYS.id}\naws_secret_access_key = {KEYS.secret}\n")
        credentials = [{"accessKey": KEYS.id, "secretKey": KEYS.secret}]
        who = {"name": KEYS.id, "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (self._folder / "s3.json").write_text(json.dumps({"identities": [who]}))
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()
        self.http.close()
        shutil.rmtree(self._folder / "data")

    def start(self):
        options = self._ports | {"dir": "data", "ip": "127.0.0.1", "master.telemetry": "false"}
        options |= {"master.volumeSizeLimitMB": 1024, "volume.max": 200, "volume.minFreeSpace": "100MiB"}
        options |= {"s3": "true", "s3.config": "s3.json", "s3.port.iceberg": 0}
        options |= {"filer.localSocket": "filer.sock", "s3.localSocket": "s3.sock"}
        if self._identity:
            options |= {"s3.cert.file": self._identity.cert_file, "s3.key.file": self._identity.key_file}
        with (self._folder / "weed.log").open("a") as log:
            self.process = subprocess.Popen(
                [program(), "-logtostderr", "server", *(f"-{name}={value}" for name, value in options.items())],
                cwd=self._folder,
                env={"PATH": os.environ["PATH"], "HOME": str(self._folder)},  # So it finds none of the user's keys.
                stdout=log,
                stderr=log,
            )
        wait_for_port(self._ports["s3.port"], self.process)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def bucket(self, name="S3", folder="data/", called=None):
        """A new one."""
        url = f"{self.url}/{called or secrets.token_hex(4)}/{folder}"
        bucket = Bucket(self, Store(next(store_ids), name, url, kind=StoreKind.S3, keys=KEYS))

        def takes_bytes():
            """Parts have volumes of their own, and it makes no second volume in its first 15 s."""
            with suppress(requests.RequestException):
                bucket.call("PUT", None)
                bucket.plant("first", bytes(5000)).unlink()
                bucket.plant_part("first", bytes(5000))
                begun = re.findall("<UploadId>(.*?)</UploadId>", bucket.call("GET", None, {"uploads": ""}).text)
                for id_ in begun:  # Those of tries that failed, too.
                    bucket.call("DELETE", "first", {"uploadId": id_})
                return not bucket.unfinished()

        wait_until(takes_bytes, 120, every=0.2)
        return bucket


@dataclass(frozen=True)
class Bucket:
    """A store, with the view from behind its back. Like a `Site`, it has a `root` that serves as a path."""

    server: Seaweed
    store: Store
    path: str = ""

    @property
    def root(self):
        return self

    def __truediv__(self, path):
        return replace(self, path=path)

    def call(self, method, path, query=None, data=None, headers=None):
        url = signed_url(self.store, method, path, time.time() + 600, query, headers)
        return self.server.http.request(method, url, data=data, headers=headers, timeout=60)

    def plant(self, path, data, headers=None):
        self.call("PUT", path, data=data, headers=headers).raise_for_status()
        return self / path

    def plant_part(self, path, data):
        """Leaves a write unfinished, and returns the query that names it."""
        (begun := self.call("POST", path, {"uploads": ""})).raise_for_status()
        write = {"uploadId": re.findall("<UploadId>(.*)</UploadId>", begun.text)[0]}
        self.call("PUT", path, write | {"partNumber": "1"}, data).raise_for_status()
        return write

    def read_bytes(self):
        (answer := self.call("GET", self.path)).raise_for_status()
        return answer.content

    def exists(self):
        return {200: True, 404: False}[self.call("HEAD", self.path).status_code]

    def unlink(self):
        self.call("DELETE", self.path).raise_for_status()

    def glob(self, pattern):
        return [self / path for path in self._listed({"list-type": "2"}) if fnmatch(path, pattern)]

    def unfinished(self):
        """The paths of writes that have neither been completed nor given up."""
        return self._listed({"uploads": ""})

    def _listed(self, query):
        (answer := self.call("GET", None, query)).raise_for_status()
        later = []
        if "<IsTruncated>true" in answer.text:
            [token] = re.findall("<NextContinuationToken>(.*?)</", answer.text)
            later = self._listed(query | {"continuation-token": unescape(token)})
        return later + [
            unescape(key).removeprefix(prefix_of(self.store)) for key in re.findall("<Key>(.*?)</Key>", answer.text)
        ]
