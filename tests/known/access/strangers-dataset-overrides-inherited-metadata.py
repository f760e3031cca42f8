"""Omar puts one of Mei's files into a dataset of his own, which has metadata. The control leaves his dataset empty."""

from lab import CONTROL, require, run


def scenario(lab):
    mei, omar = lab.login("mei"), lab.login("omar")
    [did] = lab.upload("mei", "user.mei:run7", "A_DISK", count=1, rule=True)
    file = dict(zip(("scope", "name"), did.split(":"), strict=False))
    inside = [{"scope": "user.mei", "name": "run7"}]
    mei("POST", "/dids/user.mei/campaign", {"type": "CONTAINER", "meta": {"quality": "bad"}, "dids": inside})

    def inherited():
        return mei("POST", "/dids/bulkmeta", {"dids": [file], "inherit": True, "plugin": "JSON"})[0]

    require((before := inherited()).get("quality") == "bad", "nothing is inherited")
    his = {"type": "DATASET", "meta": {"quality": "good", "calibration": "v0"}, "dids": [] if CONTROL else [file]}
    omar("POST", "/dids/user.omar/selection", his)
    print("before:", before, "\nafter: ", after := inherited())
    if not CONTROL:
        print(
            "she tries to detach it:",
            mei.send("DELETE", "/dids/user.omar/selection/dids", {"dids": [file]}).status_code,
        )
    return after.get("quality") != "bad"


run(scenario)
