"""A subscription's rule "until DATE" must end at that date, like a rule that a person states with those words.

The trigger is that cell 1 was once down, before the subscription was made. The control has no outage.
"""

from email.utils import parsedate_to_datetime

from lab import CONTROL, grid, run, until

SENTENCE = "one copy at B until 2099-12-31"


def story(lab):
    mei = lab.client("mei")
    if not CONTROL:
        lab.outage(1, 40)
    options = {"filter": {"pattern": "raw"}, "replication_rules": [{"sentence": SENTENCE}]}
    lab.root.ok("POST", "/subscriptions/mei/raw", {"options": options})
    mei.make("mei:raw")
    mei.make("mei:other")
    mei.rule("mei:other", sentence=SENTENCE)
    ends = [
        until(lambda: mei.get(f"/dids/mei/{one}/rules"), 60, "the rule")[0]["expires_at"] for one in ("raw", "other")
    ]
    print(f"the subscription's rule ends at {ends[0]}, and the person's at {ends[1]}")
    late = (parsedate_to_datetime(ends[0]) - parsedate_to_datetime(ends[1])).total_seconds()
    return abs(late) > 5 and f"the subscription's rule ends {late:.0f} s after its date"


run(grid(), story, ("--cells", "2"))
