"""An account with no quota puts another's dataset in a monotonic container. The owner's erasure waits, and she pays.

With --control the container is not monotonic.
"""

from lab import CONTROL, PASSWORD, run, until

from kestrel.model.errors import KestrelError

GRID = f"""
[stores.A_DISK]
[accounts.mei]
password = "{PASSWORD}"
scopes = ["user.mei"]
quotas = {{ "A_DISK" = "50kB" }}
[accounts.omar]
password = "{PASSWORD}"
scopes = ["user.omar"]
"""


def scenario(lab):
    mei, omar = lab.user("mei"), lab.user("omar")
    lab.upload("user.mei:run", "A_DISK", [10_000] * 5, rule=True, client=mei)
    omar.post("/dids/user.omar/inputs", {"type": "CONTAINER", "statuses": {"monotonic": not CONTROL}})
    try:
        omar.attach("user.omar:inputs", ["user.mei:run"])
    except KestrelError as refusal:
        print("refused:", refusal.message)
    print("waits for:", mei.post("/v1/erasures/user.mei/run")["waits_for"])

    def paid():
        [quota] = lab.root.get("/v1/quotas", account="mei")
        return quota["used"] + quota["held"]

    freed = until(lambda: not paid(), 30)
    print("mei pays for", paid(), "bytes; held:", lab.root.get("/v1/held"))
    return not freed


run(GRID, scenario, "--set", "erasure.window=2s")
