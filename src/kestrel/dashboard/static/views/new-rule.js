// A rule can be made only after its dry run has been shown, and any edit asks for another.

import { get, newId, post } from "../api.js";
import { address, go, h, present } from "../dom.js";
import { isNoTime, plural, quoted, size, when } from "../format.js";
import { badge, banner, card, columns, facts, storeLink, title, warnings } from "../parts.js";
import { unreadable } from "./datasets.js";
import { quotaTable } from "./quotas.js";

// Its id is chosen here, so that pressing the button again after a lost answer makes no second rule.
function requestOf(form) {
  const entries = [...new FormData(form)].map(([name, value]) => [name, value.trim()]).filter(([, value]) => value);
  const values = Object.fromEntries(entries);
  if (values.sentence && (values.where || values.copies || values.lifetime)) {
    throw new Error("Fill in either “In words”, or “Where” with its copies and lifetime, and not both.");
  }
  if (!values.sentence && !values.where) throw new Error("Say where the copies are to be: fill in “In words” or “Where”.");
  if (isNoTime(values.lifetime ?? "")) throw new Error("With that lifetime the rule would end at once. Leave it empty to keep the rule for ever.");
  return { ...values, ...(values.copies && { copies: Number(values.copies) }), id: newId() };
}

const commandFor = ({ did, sentence, id, ...options }) => [
  "kestrel rule add", ...[did, sentence].filter(Boolean).map(quoted),
  ...Object.entries(options).map(([name, value]) => `--${name} ${quoted(`${value}`)}`),
].join(" ");

async function send(request, dryRun) {
  const [answer] = await post("/v1/rules", { rules: [request], dry_run: dryRun });
  if (answer.error) throw new Error(answer.error.ExceptionMessage);
  return answer;
}

// For what needs every cell, which a rule may not.
const unknown = (what) => (error) => (error.status === 503 ? banner("warn", `${what} is unknown. ${error.message}`) : Promise.reject(error));

// What would keep an accepted rule from being satisfied.
async function obstacles(did, chosen) {
  const [stores, losses] = await Promise.all([get("/v1/stores"), unreadable(did).catch(unknown("Whether any file is lost"))]);
  const unwell = stores.filter((one) => chosen.includes(one.name) && one.state !== "ok");
  return [losses, unwell.map((one) => banner(one.state === "sick" ? "bad" : "warn", storeLink(one.name), " ", badge(one.state), " ", one.reason))];
}

export async function newRule(query) {
  const { did } = query;
  const { account } = await get("/accounts/whoami");
  const [quotas, age] = [h("div"), h("span")];
  let triedAt = Date.now();
  const outcome = h(".stack", { "aria-live": "polite" });
  const tell = (...children) => outcome.replaceChildren(...present(children));
  const refuse = (error) => tell(banner("bad", error.message));
  let edits = 0;

  async function renew() {
    await get("/accounts/whoami"); // The whole form is marked only if Kestrel itself is away.
    quotas.replaceChildren(await get("/v1/quotas", { account }).then(quotaTable, unknown("The quota")));
    age.textContent = when(triedAt);
  }

  // So that the browser's Back finds the form as it was left.
  const remember = () => history.replaceState(null, "", address("new-rule", Object.fromEntries(new FormData(form))));

  function forget() {
    edits += 1;
    tell(h("p.dim", "A dry run shows where the copies would go and what they would cost. It changes nothing."));
  }

  async function tryOut() {
    const [request, asked] = [requestOf(form), edits];
    const plan = await send(request, true);
    const troubles = await obstacles(request.did, plan.stores);
    if (asked !== edits) return;
    triedAt = Date.now();
    age.textContent = when(triedAt);
    const button = h("div", h("button", { type: "button", onclick: () => make() }, "Make this rule"));
    const unanswered = (error) =>
      tell(banner("warn", `${error.message} The rule may have been made. Pressing again makes no second one.`), button);
    const make = () => send({ ...request, seen: plan.seen }, false).then(({ id }) => go("rule", { id }), (error) => (error.status >= 429 ? unanswered : refuse)(error));
    tell(
      banner("ok", `This rule would ${plan.waits ? "wait for approval" : "be accepted"}. Nothing has been changed yet.`),
      troubles,
      warnings([...plan.understood.filter((line) => line.includes("ERASED")), ...plan.notes]),
      facts({
        Data: `${plan.at_most ? "at most " : ""}${plural(plan.files, "file")}, ${size(plan.bytes)}`,
        Understood: plan.understood.filter((line) => !line.includes("ERASED")).map((line) => h("p", line)),
        Stores: plan.stores.map((name) => [storeLink(name), " "]),
        "To move": (plan.at_most ? "at most " : "") + size(plan.bytes_to_move),
        "Quota left": Object.entries(plan.quota_left).map(([where, left]) =>
          h("p", left === null ? "no limit" : size(left), " at ", h("code", where))),
        Command: h("code", commandFor(request)),
        Tried: age,
      }),
      button);
  }

  function preview(event) {
    event.preventDefault();
    remember();
    tryOut().catch(refuse);
  }

  const field = (label, hint, properties) =>
    h("label", label, h("input", { autocomplete: "off", value: query[properties.name], ...properties }), h("small", hint));

  forget();
  await renew();
  const form = h("form.stack", { onsubmit: preview, oninput: forget, onchange: remember },
    field("Dataset", "Or a container or a file.", { name: "did", placeholder: "scope:name", required: true, autofocus: !did }),
    field("In words", "Or leave this empty, and fill in the next three.",
      { name: "sentence", placeholder: "two copies on tape at different sites, one on disk in Asia", autofocus: Boolean(did) }),
    field("Where", "Store names and attributes, joined by & (and), | (or) and \\ (but not).",
      { name: "where", placeholder: "type=disk&continent=asia" }),
    h(".row",
      field("Copies", "Each at another store.", { name: "copies", type: "number", min: 1, placeholder: "1" }),
      field("Lifetime", "Empty keeps the rule for ever.", { name: "lifetime", placeholder: "180d" })),
    field("Comment", "", { name: "comment" }),
    h("div", h("button.plain", "Dry run")));
  const body = [
    title("New rule"),
    columns(card("What you want", null, form), card("What would happen", null, outcome)),
    card(`Quota of ${account}`, null, quotas),
  ];
  return { title: "New rule", command: "kestrel rule add --help", body, renew };
}
