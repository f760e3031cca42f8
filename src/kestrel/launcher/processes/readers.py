"""The readers that a machine runs."""

from collections.abc import Mapping

import msgspec

from kestrel.launcher.directory import Directory
from kestrel.launcher.processes.supervisor import Program, kestrel_run
from kestrel.model.readers import READER


class Reader(msgspec.Struct):
    port: int
    stores: dict[str, str] = {}  # Their URLs, by name.

    def url(self, host: str) -> str:
        return f"https://{host}:{self.port}"


def by_process(readers: Mapping[str, Reader], each: int) -> dict[str, Reader]:
    """The processes of one reader share its port."""
    return {f"reader-{name}-{number + 1}": one for name, one in readers.items() for number in range(each)}


def programs(readers: Mapping[str, Reader], each: int, bind: str, directory: Directory) -> list[Program]:
    tls = directory.identity
    files = {"CA_FILE": tls.ca_file, "CALLERS": tls.ca_file, "TLS_CERT": tls.cert_file, "TLS_KEY": tls.key_file}
    shared = {f"KESTREL_{key}": str(file) for key, file in files.items()}
    return [
        Program(
            READER,
            name,
            kestrel_run(READER),
            shared | {"KESTREL_STORE_URLS": " ".join(one.stores.values()), "KESTREL_LISTEN": f"{bind}:{one.port}"},
            background=True,
        )
        for name, one in by_process(readers, each).items()
    ]
