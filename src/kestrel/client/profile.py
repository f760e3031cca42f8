"""Which server to talk to, and as whom."""

import configparser
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from kestrel.model.errors import CannotAuthenticate, InvalidObject


class Profile(msgspec.Struct, frozen=True, omit_defaults=True):
    urls: tuple[str, ...]  # APIs of one cluster.
    username: str | None = None
    password: str | None = None
    account: str | None = None  # A group account to act as.
    token: str | None = None
    ca_file: str | None = None  # A private authority. Without one, the system's are trusted.
    issuer: str | None = None  # After a sign-in by browser, with the first refresh token that it gave.
    refresh_token: str | None = None

    def __repr__(self) -> str:
        return f"Profile({self.urls}, username={self.username!r}, account={self.account!r})"


def find_profile() -> tuple[Profile, Path]:
    """The cluster in KESTREL_DIR, or else the saved login, or else the cluster in ./.kestrel; and the file read."""
    folder = os.environ.get("KESTREL_DIR")
    if not folder and (saved := saved_login()):
        return saved, login_file()
    config = Path(folder or ".kestrel") / "rucio.cfg"
    if not folder and not config.exists():
        raise CannotAuthenticate(
            "No cluster is named. Run `kestrel login URL`, start one here with `kestrel up --detach`, "
            "or set KESTREL_DIR to the folder of one."
        )
    return read_rucio_config(config), config


def read_rucio_config(path: Path) -> Profile:
    """Reads the stock client's file. Our own key `kestrel_hosts` may list further URLs, separated by spaces."""
    try:
        section = client_section(path)
    except FileNotFoundError:
        raise InvalidObject(f"There is no cluster in {path.parent}. To start one: kestrel up --dir DIR") from None
    urls = [section["rucio_host"], *section.get("kestrel_hosts", "").split()]
    authority = section.get("ca_cert")
    return Profile(
        tuple(dict.fromkeys(urls)),
        section.get("username"),
        section.get("password"),
        section.get("account"),
        ca_file=str(path.parent / authority) if authority else None,
    )


def client_section(rucio_config: Path) -> configparser.SectionProxy:
    parser = configparser.ConfigParser(interpolation=None)
    with suppress(configparser.Error, UnicodeError):  # Their messages may quote the password.
        parser.read_string(rucio_config.read_text(encoding="utf-8-sig"))
        if parser.has_option("client", "rucio_host"):
            return parser["client"]
    raise InvalidObject(f"{rucio_config} is not an INI file with rucio_host in a [client] section.")


def saved_login() -> Profile | None:
    try:
        return msgspec.json.decode(login_file().read_bytes(), type=Profile)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError:
        raise InvalidObject(f"{login_file()} is damaged. Run: kestrel login URL") from None


def login_file() -> Path:
    return Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config") / "kestrel" / "login.json"
