"""A real MinIO's bucket is over its quota, and the rule allows another store. In the control Kestrel is told the limit."""

import os
import shutil
import subprocess

import lab as L

from kestrel.launcher.planning.certificates import Authority
from kestrel.launcher.processes import binaries

PROGRAMS = binaries.install("minio-server", "minio-client")


def scenario(lab):
    identity, port = (
        Authority(lab.directory.authority(lab.directory.identity)).issue(lab.folder / "tls-s3"),
        L.free_port(),
    )
    (certs := lab.folder / "certs").mkdir()
    shutil.copy(identity.cert_file, certs / "public.crt"), shutil.copy(identity.key_file, certs / "private.key")
    (lab.folder / "keys").write_text("[default]\naws_access_key_id = tester\naws_secret_access_key = a-test-secret\n")
    own = {
        "PATH": os.environ["PATH"],
        "HOME": str(lab.folder),
        "SSL_CERT_FILE": str(lab.ca),
        "MINIO_UPDATE": "off",
        "MC_UPDATE": "off",
    }
    own |= {"MINIO_BROWSER": "off", "MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "a-test-secret"}
    own |= {"MC_HOST_m": f"https://tester:a-test-secret@127.0.0.1:{port}"}

    def mc(*words):
        return not subprocess.run([PROGRAMS / "mc", "--quiet", *words], env=own, capture_output=True).returncode

    words = "server", "--quiet", "--address", f"127.0.0.1:{port}", "--certs-dir", certs, lab.folder / "minio"
    server = subprocess.Popen(
        [PROGRAMS / "minio", *words], env=own, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        L.require(L.until(lambda: mc("mb", "m/data"), 30), "MinIO did not start")
        lab.cli("store", "add", "CLOUD", "--kind", "s3", "--url", f"https://127.0.0.1:{port}/data/k/", "--keys", "keys")
        lab.cli("store", "set", "CLOUD", "--settling", "0s"), lab.cli("store", "test", "CLOUD")
        (lab.folder / "first").write_bytes(os.urandom(50_000))
        lab.cli("upload", "first", "--to", "CLOUD", "--dataset", "demo:set", "--no-rule")
        rule = lab.root.add_rule("demo:set", where="CLOUD|B")
        L.require(
            list(rule.stores) == ["CLOUD"] and lab.root.wait(rule.id, timeout=30).state == "OK",
            "the rule did not choose CLOUD",
        )
        L.require(mc("quota", "set", "m/data", "--size", "100KB"), "no quota was set")
        if L.CONTROL:
            lab.cli("store", "set", "CLOUD", "--capacity", "100kB")
        lab.upload({f"later{n}": os.urandom(300_000) for n in range(3)}, "demo:later")
        lab.root.post("/dids/demo/set/dids", {"dids": [{"scope": "demo", "name": f"later{n}"} for n in range(3)]})

        def progress():
            return next(iter(lab.root.post("/v1/rules/progress", {"ids": [rule.id]}).values()))

        met = L.until(lambda: (now := progress())["state"] == "OK" and not now["pending"], 90)
        print(lab.attempt("rule", "explain", rule.id).stdout)
        return not met
    finally:
        server.kill()


L.run(scenario)
