"""PostgreSQL refuses to run as root, and an ordinary user could not reach programs or data under root's home.

So root's PostgreSQL gets another user id and keeps root's access to files. That suits development; a production
host runs Kestrel as an ordinary user, for whom nothing here applies.
"""

import os
import subprocess
from functools import cache
from pathlib import Path

from kestrel.launcher.errors import LaunchError

_NOBODY = 65534
_IN_NAMESPACE = ("unshare", "--user", f"--map-user={_NOBODY}", f"--map-group={_NOBODY}")
# Containers usually forbid user namespaces, and allow this.
_WITH_CAPABILITY = (
    *("setpriv", f"--reuid={_NOBODY}", f"--regid={_NOBODY}", "--clear-groups", "--securebits=+no_setuid_fixup"),
    *("--inh-caps=+dac_override", "--ambient-caps=+dac_override"),
)


def command(*argv: str | Path) -> list[str]:
    return [*_wrapper(), *map(str, argv)]


def hand_over(folder: Path) -> None:
    """PostgreSQL also insists on owning its data folder."""
    owner = _NOBODY if _wrapper() == _WITH_CAPABILITY else os.geteuid()
    if os.geteuid() == 0 and folder.exists() and folder.stat().st_uid != owner:
        subprocess.run(["chown", "-R", f"{owner}:{owner}", folder], check=True)


@cache
def _wrapper() -> tuple[str, ...]:
    if os.geteuid() != 0:
        return ()
    for wrapper in (_IN_NAMESPACE, _WITH_CAPABILITY):
        if subprocess.run(["env", *wrapper, "true"], capture_output=True).returncode == 0:
            return wrapper
    raise LaunchError(
        "PostgreSQL refuses to run as root, and neither unshare nor setpriv works here: use another user."
    )
