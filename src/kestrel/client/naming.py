"""The names that local files get in Kestrel, and the paths that Kestrel's files get in a local folder."""

import glob
import os
import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from fnmatch import fnmatchcase
from hashlib import sha256
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from kestrel.model.errors import InvalidObject
from kestrel.model.names import Did, check_file_name, checked_did

SHOWN = 10
LONGEST_LOCAL = 255  # Bytes in a file's name.
UNFIT = """A name has up to 250 ASCII letters, digits and _ . / -, and starts with a letter or a digit.
--rename puts _ for other characters, and --exclude PATTERN leaves files out. To keep such names, pack them with tar."""


class Named(NamedTuple):
    files: dict[Did, Path]
    left_out: list[Path]  # Their names start with a dot.
    excluded: list[Path]
    renamed: dict[Did, Path]


def name_files(
    paths: Iterable[Path],
    scope: str,
    prefix: str = "",
    *,
    hidden: bool = False,
    exclude: Iterable[str] = (),
    rename: bool = False,
) -> Named:
    """A file is named by its base name, and a folder's files by their paths within it.

    Raises with every problem at once. Within folders, names that start with a dot are left out unless `hidden`.
    The patterns in `exclude` are tried on every base name, and on every path within a folder. One with a slash
    is also tried on the path of each file or folder itself.
    """
    _check_prefix(scope, prefix)
    named = Named({}, [], [], {})
    patterns = [pattern.removeprefix("./").rstrip("/") for pattern in exclude]
    unwanted = {os.path.abspath(pattern) for pattern in patterns if "/" in pattern}
    here = glob.escape(os.getcwd())
    rooted = [os.path.normpath(os.path.join(here, pattern)) for pattern in patterns if "/" in pattern]

    def is_named(path: str) -> bool:
        return path in unwanted or any(fnmatchcase(path, pattern) for pattern in rooted)

    def wanted(path: Path, within: str | None = None) -> bool:
        matches = (fnmatchcase(name, pattern) for pattern in patterns for name in (path.name, within or path.name))
        if any(matches) or (unwanted and is_named(os.path.abspath(path))):
            named.excluded.append(path)
        elif within and path.name.startswith(".") and not hidden:
            named.left_out.append(path)
        else:
            return True
        return False

    problems, advice = [], []
    for given in filter(wanted, paths):
        for path, within in _files_in(given, "", wanted) if given.is_dir() else [(given, given.name)]:
            if not path.is_file():
                problems.append(_why_no_file(path))
                continue
            name = prefix + within
            try:
                did = checked_did(scope, _fitted(name) if rename else name)
                check_file_name(did.name)
            except InvalidObject:
                problems.append(f"{path}: {name!r} is {'too long' if rename else 'not a valid name'}.")
                advice = [UNFIT]
                continue
            if did.name != name:
                named.renamed[did] = path
            if (rival := named.files.setdefault(did, path)) is not path and not rival.samefile(path):
                way_on = "Rename one yourself" if did in named.renamed else "Upload their parent folder instead"
                problems.append(f"{rival} and {path} would both be named {did}. {way_on}.")
    if problems:
        more = [f"... and {len(problems) - SHOWN:,} more."] if len(problems) > SHOWN else []
        listed = "\n  ".join(["Nothing was uploaded:", *problems[:SHOWN], *more])
        raise InvalidObject("\n".join([listed, *advice]), problems=len(problems))
    return named


def _check_prefix(scope: str, prefix: str) -> None:
    try:
        if prefix:
            check_file_name(checked_did(scope, prefix).name)
    except InvalidObject as error:
        raise InvalidObject(f"Nothing was uploaded: the prefix {error.message}") from None


def _fitted(name: str) -> str:
    """A valid name stays as it is. Accents go first, so that it does not matter how a file system spells them."""
    plain = "".join(c for c in unicodedata.normalize("NFD", name) if not unicodedata.combining(c))
    fitted = re.sub(r"[^A-Za-z0-9_./-]", "_", plain)
    return f"x{fitted}" if fitted.startswith(("_", ".", "-")) else fitted


def _why_no_file(path: Path) -> str:
    if path.is_dir():
        return f"The link {path} leads back into a folder that holds it."
    return f"{path} is not an ordinary file{'' if path.exists() else ': it leads nowhere'}."


def _files_in(
    folder: Path, within: str, wanted: Callable[[Path, str], bool], above: frozenset[Path] = frozenset()
) -> Iterator[tuple[Path, str]]:
    """With their paths within the first folder. Follows links, since data folders are often made of them.

    A link that leads in a circle is given as if it were a file.
    """
    if (real := folder.resolve()) in above:
        yield folder, within
        return
    with os.scandir(folder) as entries:
        found = sorted((entry.name, os.path.isdir(entry)) for entry in entries)
    for name, is_folder in found:
        if not wanted(path := folder / name, within + name):
            continue
        if is_folder:
            yield from _files_in(path, f"{within}{name}/", wanted, above | {real})
        else:
            yield path, within + name


def local_paths(dids: Iterable[Did]) -> dict[Did, str]:
    """A relative path for each file, all different and none leading out of the folder.

    Slashes make subfolders. A name that cannot be used so, or that clashes with another, is kept whole as
    scope~name with ~ for each slash. No valid name has a ~, so those clash with nothing.
    """
    natural = {did: did.name.removeprefix("/") for did in dids}
    uses = Counter(natural.values())
    folders = {str(parent) for name in uses if "/" in name for parent in PurePosixPath(name).parents}
    return {
        did: name
        if uses[name] == 1 and name not in folders and {"", ".", ".."}.isdisjoint(name.split("/"))
        else _flattened(did)
        for did, name in natural.items()
    }


def _flattened(did: Did) -> str:
    """Where that is too long for a file system, a digest stands for its beginning."""
    if len(name := f"{did.scope}/{did.name}".replace("/", "~")) <= LONGEST_LOCAL:
        return name
    digest = f"{sha256(name.encode()).hexdigest()[:32]}~"
    return digest + name[len(digest) - LONGEST_LOCAL :]
