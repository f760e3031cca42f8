"""A cache, as its users meet it."""


def satisfied(site, data, **terms):
    rule = site.client.add_rule(data.did, where="CACHE", **terms).id
    assert site.client.wait(rule, timeout=60).state == "OK"
    return rule


def test_a_purging_rule_that_moves_away_leaves_nothing_at_the_cache(site, upload):
    data = upload("HOME")
    site.cli("rule", "move", satisfied(site, data, purge=True), "NEAR", "--wait")
    site.wait_until(lambda: data.stores() == {"HOME", "NEAR"})


def test_a_full_cache_makes_room_for_an_upload_and_refuses_what_cannot_fit(site, upload):
    site.wait_until(lambda: not site.store_files("CACHE"))
    site.cli("store", "set", "CACHE", "--capacity", "4kB")
    old = upload("HOME", 4)
    site.client.remove_rule(satisfied(site, old))
    site.wait_until(lambda: len(site.sql("SELECT FROM replica_notes WHERE cached_at > 'epoch'")) == 4)

    def refusals(count, size):
        files = [{"did": f"demo:{size}-{n}", "bytes": size, "adler32": "00000001"} for n in range(count)]
        return [
            one["error"]
            for one in site.client.post("/v1/uploads", {"store": "CACHE", "files": files})
            if one.get("error")
        ]

    site.wait_until(lambda: not refusals(1, 1000))
    assert len(site.store_files("CACHE")) == 3
    assert "B free" in str(refusals(1, 5000))
    assert len(site.store_files("CACHE")) == 3
