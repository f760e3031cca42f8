"""Finds files at a store by their names, whichever form their paths have."""

from fnmatch import fnmatchcase

from kestrel.model.names import own_name, spelt


def name_first(path):
    """A path's or URL's last part as NAME.ID-INCARNATION, if Kestrel made it. Any other is as it is."""
    last = str(path).partition("?")[0].rpartition("/")[2]
    return f"{own.name}.{own.file:x}-{spelt(own.incarnation)}" if (own := own_name(last)) else last


def glob_at(root, pattern):
    """The pattern's last part is for `name_first`."""
    folder, slash, last = pattern.rpartition("/")
    found = root.glob(f"{folder}{slash}*")
    return [path for path in found if fnmatchcase(name_first(getattr(path, "path", path)), last)]


def rglob_at(root, pattern):
    return glob_at(root, f"**/{pattern}")
