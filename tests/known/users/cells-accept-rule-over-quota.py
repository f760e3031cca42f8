"""With several cells, an account that is over its limit gets rules on empty datasets, which one cell refuses.

The dry run on the same cluster refuses them too. With --control there is one cell.
"""

from lab import CONTROL, PASSWORD, SetupFailed, run

from kestrel.model.errors import InsufficientAccountLimit

GRID = f"""
[stores.A_DISK]
[accounts.mei]
password = "{PASSWORD}"
scopes = ["user.mei"]
quotas = {{ "A_DISK" = "100kB" }}
"""


def accepted(mei, did, dry_run):
    try:
        mei.add_rule(did, where="A_DISK", dry_run=dry_run)
    except InsufficientAccountLimit:
        return False
    return True


def scenario(lab):
    mei = lab.user("mei")
    if not CONTROL:
        lab.cli("cell", "close", "2")
    lab.upload("user.mei:old", "A_DISK", [10_000] * 5, rule=True, client=mei)
    lab.cli("quota", "set", "mei", "A_DISK", "20kB")
    if not CONTROL:  # New names are now born in a cell where she has nothing.
        lab.cli("cell", "open", "2")
        lab.cli("cell", "close", "1")
    [quota] = lab.root.get("/v1/quotas", account="mei")
    if quota["used"] <= quota["limit"]:
        raise SetupFailed(quota)
    answers = []
    for n in range(3):
        mei.create_dataset(did := f"user.mei:new{n}")
        answers.append((accepted(mei, did, True), accepted(mei, did, False)))
    print(f"used {quota['used']} of {quota['limit']}; accepted (dry run, for real): {answers}")
    return any(dry != real for dry, real in answers)


run(GRID, scenario, *(() if CONTROL else ("--cells", "3")))
