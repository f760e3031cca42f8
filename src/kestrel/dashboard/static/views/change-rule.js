// Each change of a rule is previewed before it can be made, and any edit asks for another preview.
// So does any change by others: the button names the state that was `seen`, and the server refuses it in another.

import { first, get, once, put, route } from "../api.js";
import { go, h, present } from "../dom.js";
import { isNoTime, quoted, size } from "../format.js";
import { banner, card, columns, facts, ruleLink, storeLink, title, warnings } from "../parts.js";
import { erasureBanner } from "./datasets.js";
import { wants, wholeId } from "./rules.js";

const NAMED = 10;

// What the rule may be holding up. Its own "delete after" is told apart.
async function othersErasures({ id, scope, name }) {
  const found = (await first(NAMED + 2, "/v1/erasures", { did: `${scope}:${name}`, beneath: true })).filter((one) => one.rule !== id);
  return [found.slice(0, NAMED).map(erasureBanner), found.length > NAMED && banner("bad", "So are others. See: ", h("code", "kestrel erase --list"))]
    .flat().filter(Boolean);
}

async function lastCopies() {
  const marks = (await get("/v1/settings")).find((one) => one.key === "erasure.scratch").value.trim();
  if (!marks) return banner("ok", "The last copy of each file stays.");
  return banner("warn", `The last copy of each file stays, except in scratch space (${marks}), where it is erased after that time.`);
}

// Each gives what to show, the button's words, and how to carry it out.
async function lifetimePreview(rule, seen, lifetime) {
  if (isNoTime(lifetime)) throw new Error("With that lifetime the rule would end at once. To end it, remove it.");
  const [path, change] = [route("v1", "rules", rule.id), { lifetime: /^(never|forever)$/i.test(lifetime) ? null : lifetime }];
  const { notes } = await put(path, { ...change, dry_run: true });
  const erases = rule.erases && change.lifetime;
  const shown = [
    banner("ok", change.lifetime ? `The rule would end in ${lifetime}, counted from now.` : "The rule would never end."),
    erases && banner("bad", `It says “delete after”. So then ${rule.scope}:${rule.name} is ERASED, last copies included.`),
    rule.erases && !erases && banner("ok", "Its “delete after” would be cancelled."),
    warnings(notes),
  ];
  const command = `update ${rule.id} --lifetime ${quoted(change.lifetime ?? "forever")}`;
  return { shown, command, words: erases ? `Erase the data in ${lifetime}` : "Change its end", act: once("PUT", path, { ...change, seen }) };
}

async function movePreview(rule, seen, where) {
  const path = route("v1", "rules", rule.id);
  const plan = await put(path, { where, dry_run: true });
  const shown = [
    banner("ok", "The new copies would be made before the old ones go."),
    warnings(plan.notes),
    facts({ Stores: plan.stores.map((name) => [storeLink(name), " "]), "To move": (plan.at_most ? "at most " : "") + size(plan.bytes_to_move) }),
  ];
  return { shown, command: `move ${rule.id} ${quoted(where)}`, words: "Move it", act: once("PUT", path, { where, seen }) };
}

async function removalPreview(rule, seen) {
  if (rule.locked) throw new Error("The rule is locked. An administrator must unlock it first.");
  const erasures = await othersErasures(rule);
  const shown = [
    banner("warn", `It keeps ${size(rule.bytes)}. Copies that no other rule wants would be deleted.`),
    erasures.length ? erasures : await lastCopies(),
    rule.erases && banner("ok", "Its “delete after” would be cancelled."),
  ];
  const act = once("DELETE", route("rules", rule.id), { seen });
  return { shown, command: `remove ${rule.id}`, words: "Remove this rule", act, next: ["dataset", { did: `${rule.scope}:${rule.name}` }] };
}

export async function changeRule(query) {
  const id = await wholeId(query.id);
  const terms = h("div");
  const outcome = h(".stack", { "aria-live": "polite" });
  const tell = (...children) => outcome.replaceChildren(...present(children));
  let turn = 0;

  async function renew() {
    const [rule, { rules: [one] }] = await Promise.all([get(route("rules", id)), get("/v1/overview/rules", { id })]);
    terms.replaceChildren(wants(rule, one));
    return rule;
  }

  function forget() {
    turn += 1;
    tell(h("p.dim", "A preview changes nothing."));
  }

  async function offer(preview, typed) {
    const asked = ++turn;
    try {
      const { seen } = await put(route("v1", "rules", id), { dry_run: true }); // First, so that nothing shown is older.
      const { shown, command, words, act, next = ["rule", { id }] } = await preview(await renew(), seen, typed?.trim());
      const button = h("div", h("button", { type: "button", onclick: () => act().then(() => go(...next), failed) }, words));
      const failed = (error) =>
        tell(error.status >= 429 ? [shown, banner("warn", `${error.message} It may have been done. Pressing again is safe.`), button] : banner("bad", error.message));
      if (asked === turn) tell(shown, facts({ Command: h("code", `kestrel rule ${command}`) }), button);
    } catch (error) {
      if (asked === turn) tell(banner("bad", error.message));
    }
  }

  const form = (preview, words, ...field) =>
    h("form.stack", { oninput: forget, onsubmit: (event) => { event.preventDefault(); offer(preview, event.target.typed?.value); } },
      field, h("div", h("button.plain", words)));
  const field = (label, hint, placeholder) =>
    h("label", label, h("input", { name: "typed", placeholder, required: true, autocomplete: "off" }), h("small", hint));

  forget();
  await renew();
  const body = [
    title(["Change rule ", ruleLink(id)]),
    columns(
      card("What you want", null, h(".stack",
        form(lifetimePreview, "Preview the new end", field("Ends in", "Counted from now. Or: never.", "180d")),
        form(movePreview, "Preview the move", field("Move to", "Store names and attributes.", "type=disk&continent=asia")),
        form(removalPreview, "Preview its removal"))),
      card("What would happen", null, outcome)),
    card("The rule now", null, terms),
  ];
  return { title: `Change rule ${id.slice(0, 8)}`, command: "kestrel rule update --help", body, renew };
}
