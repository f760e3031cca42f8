"""A subscription must match new datasets until the end that Kestrel shows for it.

The trigger is that cell 0 is down for a while during its lifetime. In the control cell 1 is down instead.
"""

import time
from email.utils import parsedate_to_datetime

from lab import CONTROL, SetupFailed, grid, run, until

LIFETIME, OUTAGE = 70, 60


def story(lab):
    mei = lab.client("mei")
    options = {"filter": {"scope": ["mei"]}, "replication_rules": [{"copies": 1, "rse_expression": "B"}]}
    lab.root.ok(
        "POST", "/subscriptions/mei/raw", {"options": options | {"lifetime": (LIFETIME + 40 * CONTROL) / 86400}}
    )
    lab.outage(int(CONTROL), OUTAGE)

    def shown():
        [one] = lab.root.get("/subscriptions/mei/raw")
        return one, parsedate_to_datetime(one["lifetime"]).timestamp() - time.time()

    time.sleep(max(0, shown()[1] - 30))
    mei.make("mei:run")
    mei.upload("A", "mei:run", "mei:a")
    subscription, left = shown()
    print(f"made {left:.0f} s before its end:", {key: subscription[key] for key in ("state", "waiting", "error")})
    if left < 10:
        raise SetupFailed("too slow to tell")
    if until(lambda: mei.get("/dids/mei/run/rules"), 25):
        return None
    return (
        f"the dataset got no rule, and the subscription is {shown()[0]['state']} with {shown()[0]['waiting']} waiting"
    )


run(grid(), story, ("--cells", "2"))
