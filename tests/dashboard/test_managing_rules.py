"""A rule is extended, moved, paused and removed in a real browser, and nothing erases unseen."""

import re
from uuid import uuid4

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, dry_run, signed_in

pytestmark = pytest.mark.slow
CLUSTER = {"grid": '[stores.A]\n[stores.B]\n[stores.C]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    with chromium() as running:
        yield running


@pytest.fixture
def page(browser, cluster):
    page, errors = signed_in(browser, cluster), []
    page.on("pageerror", errors.append)
    yield page
    page.context.close()
    assert errors == []


@pytest.fixture
def did(cluster, tmp_path):
    (tmp_path / (name := uuid4().hex)).write_bytes(b"data" * 250_000)
    cluster.client.upload(tmp_path, to="A", dataset=f"demo:d{name}")
    return f"demo:d{name}"


def press(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def preview(page, rule, button, label=None, text=None):
    page.goto(f"/ui/#/rule?id={rule[:12]}")
    page.get_by_role("link", name="Change or remove").click()
    if label:
        page.get_by_label(label).fill(text)
    press(page, button)
    return page.locator("[aria-live]")


def done(page, button):
    press(page, button)
    expect(page).not_to_have_url(re.compile("change-rule"))


def test_a_delete_after_is_shown_before_it_is_moved_and_can_be_taken_back(cluster, page, did):
    rule = cluster.client.add_rule(did, sentence="one copy at B, delete after 30 days").id
    before = cluster.client.rule(rule).expires_at
    outcome = preview(page, rule, "Preview the new end", "Ends in", "2d")
    expect(outcome.locator(".bad")).to_contain_text(f"{did} is ERASED")
    page.get_by_label("Ends in").fill("0d")
    expect(outcome.get_by_role("button")).to_have_count(0)
    press(page, "Preview the new end")
    expect(outcome).to_contain_text("would end at once")
    assert cluster.client.rule(rule).expires_at == before
    preview(page, rule, "Preview the new end", "Ends in", "60d")
    done(page, "Erase the data in 60d")
    expect(page.locator(".banner.warn")).to_contain_text(re.compile(r"is erased in 60 d, on \d{4}-"))
    expect(preview(page, rule, "Preview the new end", "Ends in", "never")).to_contain_text("would be cancelled")
    done(page, "Change its end")
    assert cluster.client.rule(rule).expires_at is None and not cluster.client.get("/v1/erasures", did=did)


def test_the_button_under_a_preview_that_is_out_of_date_changes_nothing(cluster, page, did):
    rule = cluster.client.add_rule(did, where="B", lifetime="30d").id
    offers = {
        "Change its end": ("Preview the new end", "Ends in", "60d"),
        "Move it": ("Preview the move", "Move to", "C"),
        "Remove this rule": ("Preview its removal",),
    }
    for years, (button, steps) in enumerate(offers.items(), 2):
        cluster.client.put(f"/v1/rules/{rule}", {"sentence": "one copy at B"})
        expect((outcome := preview(page, rule, *steps)).get_by_role("button", name=button)).to_be_visible()
        cluster.client.put(f"/v1/rules/{rule}", {"sentence": f"one copy at B, delete after {years} years"})
        before = cluster.client.rule(rule)
        press(page, button)
        expect(outcome.locator(".bad")).to_contain_text("changed since the preview")
        assert ((now := cluster.client.rule(rule)).where, now.expires_at) == (before.where, before.expires_at)


def test_a_rule_is_paused_resumed_and_moved(cluster, page, did):
    rule = cluster.client.add_rule(did, where="B").id
    page.goto(f"/ui/#/rule?id={rule}")
    for button, then, paused in ("Pause", "Resume", True), ("Resume", "Pause", False):
        press(page, button)
        expect(page.get_by_role("button", name=then)).to_be_visible()
        assert cluster.client.get(f"/rules/{rule}")["paused"] == paused
    expect(preview(page, rule, "Preview the move", "Move to", "NOWHERE").locator(".bad")).to_contain_text("NOWHERE")
    expect(preview(page, rule, "Preview the move", "Move to", "C")).to_contain_text("1 MB")
    assert cluster.client.rule(rule).where == "B"
    done(page, "Move it")
    assert cluster.client.rule(rule).where == "C"


def test_a_removal_names_the_erasure_that_it_lets_go_on_and_survives_a_lost_answer(cluster, page, did):
    rule = cluster.client.add_rule(did, where="B").id
    expect(preview(page, rule, "Preview its removal")).to_contain_text("The last copy of each file stays.")
    cluster.cli("settings", "set", "erasure.scratch=store:B=14d")
    expect(preview(page, rule, "Preview its removal")).to_contain_text("scratch space (store:B=14d)")
    cluster.cli("settings", "set", "erasure.scratch=")
    [file] = cluster.client.files(did)
    cluster.cli("erase", file.did, "--yes")
    outcome = preview(page, rule, "Preview its removal")
    expect(outcome.locator(".bad")).to_contain_text(f"{file.did} is being erased")
    expect(outcome).not_to_contain_text("The last copy")
    page.route(f"**/rules/{rule}", lambda call: (call.request.method == "DELETE" and call.fetch(), call.abort()))
    press(page, "Remove this rule")
    expect(outcome).to_contain_text("Pressing again is safe")
    page.unroute(f"**/rules/{rule}")
    done(page, "Remove this rule")
    assert rule not in [one.id for one in cluster.client.rules(did)]


def test_a_slow_rule_names_the_cap_on_its_link(cluster, page, did):
    cluster.cli("link", "set", "A", "C", "--rate", "1kB/s")
    cluster.client.add_rule(did, where="C")
    for n in range(3):  # One copy may begin at once, however large it is.
        (path := cluster.dir.parent / f"{did[5:]}.{n}").write_bytes(b"data" * 250_000)
        cluster.client.upload(path, to="A", dataset=did)
    [rule] = [one.id for one in cluster.client.rules(did) if one.where == "C"]
    page.goto(f"/ui/#/rule?id={rule}")
    expect(page.locator("main")).to_contain_text("An operator has capped the links from A to C at 1 kB/s.")
    cluster.cli("link", "set", "A", "C", "--rate", "unlimited")


def test_pages_lead_to_what_holds_and_is_held_and_say_who_is_signed_in(cluster, page, did):
    [file] = cluster.client.files(did)
    cluster.client.post("/dids/demo/all", {"type": "CONTAINER", "dids": [{"scope": "demo", "name": did[5:]}]})
    page.goto(f"/ui/#/dataset?did={file.did}")
    for name in did, "demo:all", did:
        page.get_by_role("link", name=name, exact=True).first.click()
        expect(page.get_by_role("heading", level=1)).to_have_text(name)
    expect(page.get_by_role("button", name="Sign out root")).to_be_visible()
    dry_run(page, did, "B").to_contain_text("would be accepted")
    page.get_by_label("Lifetime").fill("0d")
    press(page, "Dry run")
    expect(page.locator("[aria-live]")).to_contain_text("would end at once")


def test_a_refresh_keeps_what_is_being_typed(page):
    page.goto("/ui/#/rules?state=all")
    box = page.get_by_label("Account")
    box.fill("half a wo")
    earlier = box.element_handle()
    page.wait_for_function("(element) => !element.isConnected", arg=earlier, timeout=60_000)
    page.keyboard.type("rd")
    expect(box).to_have_value("half a word")


def test_waiting_rules_are_approved_denied_and_withdrawn(cluster, page, did):
    asked = [cluster.client.add_rule(did, where=where, ask_approval=True).id for where in ("B", "C", "B|C")]
    page.goto(f"/ui/#/rule?id={asked[2]}")
    expect(page.locator("main")).to_contain_text("It waits for approval by an administrator.")
    press(page, "Withdraw")
    rows = [page.get_by_role("row").filter(has_text=id_[:8]) for id_ in asked]
    rows[0].get_by_role("button", name="Approve").click()
    expect(rows[0]).to_have_count(0)
    rows[1].get_by_label("Reason for a denial").fill("<b>no</b> room")
    rows[1].get_by_role("button", name="Deny").click()
    expect(page.locator("main")).to_contain_text("No rule waits for approval.")
    assert [one.id for one in cluster.client.rules(did) if one.id in asked] == asked[:1]
    assert "<b>no</b> room" in cluster.cli("history", did).stdout


def test_an_exception_is_asked_for_and_approved_and_a_campaign_is_undone(cluster, page, did):
    cluster.client.put("/v1/campaigns/cold", {"dids": [did], "notice": "30d", "reason": "<i>unread</i>"})
    page.goto("/ui/#/datasets")
    page.get_by_role("link", name="Lifetime campaigns").click()
    expect(page.locator("main")).to_contain_text("<i>unread</i>")
    page.get_by_role("link", name="cold").click()
    page.get_by_label("Keep until").fill("2099-06-01")
    page.get_by_label("Because").fill("my thesis")
    press(page, "Ask to keep")
    press(page, "Approve")
    expect(page.locator("main")).not_to_contain_text("my thesis")
    page.get_by_role("link", name="cold").click()
    expect(page.locator("main")).to_contain_text(re.compile("2099-0[56]-"))
    press(page, "Undo the campaign")
    expect(page.locator("main")).to_contain_text("undone")
    assert [one["stage"] for one in cluster.json("campaign", "show", "cold")] == ["spared"]
