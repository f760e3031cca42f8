"""Root's password is changed under 0.4. The cluster is upgraded and backed up, and then its catalogue is lost.

The restore gives root its first password, although the change is older than the backup, which is the new release's.
--control: the change is made after the upgrade. KESTREL_04 names 0.4's command.
"""

import configparser
import time

from lab import CONTROL, PASSWORD, SetupFailed, grid, lose, run, until


def story(lab):
    def sign_in(password):
        api.token = ""
        return api.call("POST", "/v1/login", {"username": "root", "password": password})[0]

    lab.start(grid({"A": ""}, ("mei",)), 4)
    (config := configparser.ConfigParser(interpolation=None)).read(lab.dir / "rucio.cfg")
    leaked = config["client"]["password"]
    if CONTROL:
        lab.upgrade()
    (api := lab.root).ok("PUT", "/v1/password", {"old_password": leaked, "password": PASSWORD})
    if not CONTROL:
        lab.connect = lambda: None  # rucio.cfg has the former password.
        lab.upgrade()
    if (sign_in(leaked), sign_in(PASSWORD)) != (401, 200):
        raise SetupFailed("the password was not changed")
    lab.k("backup", lab.top / "dump")
    lose(lab)
    if lab.say("restore", lab.top / "dump", "--yes").returncode:
        raise SetupFailed("the restore")
    time.sleep(3)
    until(lambda: sign_in(leaked) in (200, 401), 60, "the API")
    print("the former password:", former := sign_in(leaked), "| the backup's:", sign_in(PASSWORD))
    return former == 200 and "root's first password, given up before the backup, signs in again"


run(story)
