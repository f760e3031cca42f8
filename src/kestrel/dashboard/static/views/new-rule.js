// A rule can be made only after its dry run has been shown, and any edit asks for another.

import { get, post } from "../api.js";
import { go, h, present } from "../dom.js";
import { plural, quoted, size } from "../format.js";
import { banner, card, columns, facts, storeLink, title } from "../parts.js";
import { quotaTable } from "./quotas.js";

const field = (label, hint, properties) => h("label", label, h("input", { autocomplete: "off", ...properties }), h("small", hint));

// Chosen here, so that pressing the button again after a lost answer makes no second rule.
const newId = () => Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");

function requestOf(form) {
  const entries = [...new FormData(form)].map(([name, value]) => [name, value.trim()]).filter(([, value]) => value);
  const values = Object.fromEntries(entries);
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

export async function newRule({ did }) {
  const { account } = await get("/accounts/whoami");
  const quotas = await get("/v1/quotas", { account });
  const outcome = h(".stack", { "aria-live": "polite" });
  const tell = (...children) => outcome.replaceChildren(...present(children));
  const refuse = (error) => tell(banner("bad", error.message));
  let edits = 0;

  function forget() {
    edits += 1;
    tell(h("p.dim", "A dry run shows where the copies would go and what they would cost. It changes nothing."));
  }

  async function preview(event) {
    event.preventDefault();
    const [request, asked] = [requestOf(event.target), edits];
    const plan = await send(request, true).catch(refuse);
    if (!plan || asked !== edits) return;
    const make = () => send(request, false).then(({ id }) => go("rule", { id }), refuse);
    tell(
      banner("ok", "This rule would be accepted. Nothing has been changed yet."),
      facts({
        Data: `${plural(plan.files, "file")}, ${size(plan.bytes)}`,
        Understood: plan.understood.map((line) => h("p", line)),
        Stores: plan.stores.map((name) => [storeLink(name), " "]),
        "To move": size(plan.bytes_to_move),
        "Quota left": Object.entries(plan.quota_left).map(([where, left]) =>
          h("p", left === null ? "no limit" : size(left), " at ", h("code", where))),
        Command: h("code", commandFor(request)),
      }),
      h("div", h("button", { type: "button", onclick: make }, "Make this rule")));
  }

  forget();
  const form = h("form.stack", { onsubmit: preview, oninput: forget },
    field("Dataset", "Or a container or a file.", { name: "did", value: did, placeholder: "scope:name", required: true, autofocus: !did }),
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
    card(`Quota of ${account}`, null, quotaTable(quotas)),
  ];
  return { title: "New rule", command: "kestrel rule add --help", body, still: true };
}
