"""Names of data, and the paths that replicas get at a store."""

import re
from typing import NamedTuple

from kestrel.model.errors import InvalidObject

LONGEST_NAME = 250
_SCOPE = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,24}")
_STORE_WORD = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,254}")
_NAME = re.compile(rf"[A-Za-z0-9/][A-Za-z0-9_./#-]{{0,{LONGEST_NAME - 1}}}")
_ADLER32 = re.compile(r"[0-9a-fA-F]{1,8}")
_PRIME_OF_20_BITS = 1_048_573
SIGNED = (1 << 20) - 1  # The last 20 bits of an incarnation that is given to a client. No seal has that value.
_NAME_FIRST = re.compile(r"\.([0-9a-f]{1,15})-([0-7][0-9a-f]{15})$")
_NAME_LAST = re.compile(r"([0-9a-f]{1,15})-([89a-f][0-9a-f]{15})-([1-9][0-9]{0,2})\.")
# XRootD's servers and clients act on these endings, and some file systems drop a last dot.
_AWKWARD_END = re.compile(r"\.(anew|fail|lock|mkeep|mlock|mmap|pfn|pin|cinfo|meta4|metalink|)$")
_NAMED_FOLDER = re.compile(r".+\.[0-9a-f]+|_[0-9]{2}.*_.+")  # By `dataset_folder` or `folder_for`.


class Did(NamedTuple):
    """A data identifier: the name of a file, dataset or container."""

    scope: str
    name: str

    def __str__(self) -> str:
        return f"{self.scope}:{self.name}"


def checked_scope(scope: str) -> str:
    if not _SCOPE.fullmatch(scope):
        raise InvalidObject(
            f"{scope!r} is not a valid scope: use up to 25 letters, digits and _ . -, starting with a letter or digit."
        )
    return scope


def check_store_word(word: str) -> None:
    if not _STORE_WORD.fullmatch(word):
        raise InvalidObject(f"{word!r} cannot name a store or an attribute: use letters, digits and . _ -.")


def checked_did(scope: str, name: str) -> Did:
    if not _NAME.fullmatch(name):
        raise InvalidObject(
            f"{name!r} is not a valid name: use up to 250 letters, digits and _ . / - #, "
            "starting with a letter, a digit or /."
        )
    return Did(checked_scope(scope), name)


def check_file_name(name: str) -> None:
    """It becomes part of paths and URLs, where many programs would take a # for their end."""
    if "#" in name:
        raise InvalidObject(f"{name!r} cannot name a file: only datasets and containers may have # in their names.")


def parse_did(text: str) -> Did:
    scope, colon, name = text.partition(":")
    if not colon:
        raise InvalidObject(f"{text!r} has no scope: write it as SCOPE:NAME, such as demo:run7.")
    return checked_did(scope, name)


def parse_adler32(text: str) -> int:
    """Checksums are compared as numbers, because some sites drop the leading zeros."""
    if not _ADLER32.fullmatch(text):
        raise InvalidObject(f"{text!r} is not an adler32 checksum: it has up to 8 hexadecimal digits.")
    return int(text, 16)


def sealed(incarnation: int, size: int, adler32: int) -> int:
    """Puts a digest of the file into the last 20 bits, so that the path alone tells whole bytes from others."""
    return incarnation >> 20 << 20 | (size << 32 | adler32) % _PRIME_OF_20_BITS


def replica_path(scope: str, name: str, file_id: int, incarnation: int) -> str:
    """The path of one attempt to write a file, relative to the store's root.

    Slashes in the name are flattened, so that no name leads out of the root. Its tag alone identifies the replica.
    With a negative incarnation the name comes last, after its length, which tells the path from a site's `PATH.old`.
    """
    if incarnation >= 0:
        return f"{scope}/{file_id >> 12:x}/{name[:200].replace('/', '~')}.{file_id:x}-{incarnation:016x}"
    end = _end_for(name)
    return f"{scope}/{file_id >> 12:x}/{file_id:x}-{incarnation + (1 << 64):x}-{len(end)}.{end}"


def _end_for(name: str) -> str:
    return (name if len(name) <= 208 else name[:200] + name[-8:]).replace("/", "~")


def incarnation_for(name: str, random: int) -> int:
    """Gives 63 random bits the sign that puts the name last, unless a path that ended with it could be mistaken."""
    end = f".{_end_for(name)}"
    return random if _NAME_FIRST.search(end) or _AWKWARD_END.search(end) else random - (1 << 63)


def spelt(incarnation: int) -> str:
    """As in a path."""
    return incarnation.to_bytes(8, signed=True).hex()


def unspelt(digits: str) -> int:
    return int.from_bytes(bytes.fromhex(digits), signed=True)


class OwnName(NamedTuple):
    """The last part of a path that `replica_path` made."""

    file: int
    incarnation: int
    tag: str  # All of it but the name.
    name: str  # Flattened, and at most its first 200 characters.


def own_name(path: str) -> OwnName | None:
    """The one place in Python that parses a path. In SQL it is `tag_in_path`."""
    last = path.rpartition("/")[2]
    if (found := _NAME_FIRST.search(last)) is not None:
        name = last[: found.start()]
    elif (found := _NAME_LAST.match(last)) and int(found[3]) == len(last) - found.end():
        name = last[found.end() :][:200]
    else:
        return None
    return OwnName(int(found[1], 16), unspelt(found[2]), found[0], name)


def dataset_folder(name: str, dataset_id: int) -> str:
    """Its id tells it from a namesake in another scope, and from a folder of `replica_path`."""
    return f"{re.sub('[/#]', '~', name[:200])}.{dataset_id:x}"


def folder_for(name: str, file_id: int, folder: str | None) -> str | None:
    """A path's last part has room for only 200 characters of a name. Its folder has the rest, after their number."""
    if len(name) < 200 or (folder or "").startswith("_"):
        return folder
    return f"_{len(name) - 200:02}{name[200:].replace('/', '~')}_{(folder or f'{file_id >> 12:x}')[-200:]}"


def name_in(path: str) -> str | None:
    """Of the file for which Kestrel made the path. Version 0.4 and earlier wrote only the start of a long one."""
    folder, _, last = path.partition("/")[2].partition("/")
    if not (own := own_name(last)):
        return None
    start = "".join(last.rpartition("/")[:2]) + own.name
    if len(start) == 200 and (rest := re.fullmatch("_([0-9]{2})(.*)", folder)):
        return (start + rest[2][: int(rest[1])]).replace("~", "/")
    return start.replace("~", "/") if 0 < len(start) < 200 else None


def new_path(scope: str, name: str, file_id: int, incarnation: int) -> str:
    """Where a new attempt lies, outside a dataset's folder."""
    plain = replica_path(scope, name, file_id, incarnation)
    return moved_to(folder, plain) if (folder := folder_for(name, file_id, None)) else plain


def moved_to(folder: str, path: str) -> str:
    """A path that `replica_path` made, in another folder of its scope."""
    scope, _, name = path.split("/")
    return f"{scope}/{folder}/{name}"


def is_clients_path(path: str) -> bool:
    return (own := own_name(path)) is not None and own.incarnation & SIGNED == SIGNED


def is_within_clients_path(path: str) -> bool:
    """An upload's URL writes its own path, and at real stores all beneath it."""
    return any(map(is_clients_path, path.split("/")))


def is_own_path(path: str) -> bool:
    """Whether it has the whole form of a path that Kestrel names, which is made once, for one file."""
    if not (ids := incarnation_of(path)) or path.count("/") != 2:
        return False
    folder = path.split("/")[1]
    return folder == f"{ids[0] >> 12:x}" or bool(_NAMED_FOLDER.fullmatch(folder))


def is_named_for(path: str, size: int, adler32: int | None) -> bool:
    """Whether Kestrel named it for these bytes, or for a client. A site's path may have the form by chance."""
    if not is_own_path(path) or not (own := own_name(path)):
        return False
    return is_clients_path(path) or (adler32 is not None and sealed(own.incarnation, size, adler32) == own.incarnation)


def incarnation_of(path: str) -> tuple[int, int] | None:
    """The file id and incarnation in a path that `replica_path` made."""
    return own[:2] if (own := own_name(path)) else None
