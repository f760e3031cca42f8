"""A rule that an account is refused for its held bytes is accepted when an administrator hands it over with `rule
update --account`.

--control only states the rule directly.
"""

from lab import CONTROL, PASSWORD, grid, run, until

GRID = (
    grid({"A": "", "B": ""}, accounts=("omar",))
    + f"""
[accounts.mei]
password = "{PASSWORD}"
scopes = ["mei"]
quotas = {{ "*" = "10kB" }}
"""
)


def story(lab):
    lab.upload("omar", "omar:mc", "B", "m", size=10_000)
    lab.upload("mei", "mei:own", "A", "f", size=10_000, options=["--no-rule"])
    direct = lab.k("rule", "add", "omar:mc", "one copy at A", "--account", "mei", check=False, show=True)
    accepted = direct.returncode == 0
    if not CONTROL:
        earlier = {rule.id for rule in lab.rules("omar:mc")}
        lab.k("rule", "add", "omar:mc", "one copy at A", "--wait", user="omar")
        [rule] = [rule for rule in lab.rules("omar:mc") if rule.id not in earlier]
        accepted |= not lab.k("rule", "update", rule.id, "--account", "mei", check=False, show=True).returncode
        until(lambda: all(rule.state == "OK" for rule in lab.rules("omar:mc")), 15)
    lab.k("quota", "list", user="mei", show=True)
    return accepted and "mei has 10 kB used and 10 kB held under a limit of 10 kB"


run(GRID, story)
