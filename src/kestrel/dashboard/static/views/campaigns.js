// Lifetime campaigns, their datasets, and the exceptions that people ask for.

import { first, get, post, put, remove, route } from "../api.js";
import { h } from "../dom.js";
import { count, dated, quoted, when } from "../format.js";
import { badge, banner, card, didLink, link, table, tabs, title } from "../parts.js";
import { button, lastRefusal } from "./approvals.js";

const MOST = 200;
const more = (shown, advice) => shown.length === MOST && h("p.note", `These are the first ${MOST}. ${advice}`);

// An exception comes as a line for each dataset.
function grouped(lines) {
  const found = new Map();
  for (const line of lines) found.set(line.id, { ...line, dids: [...(found.get(line.id)?.dids ?? []), `${line.scope}:${line.name}`] });
  return [...found.values()];
}

export async function campaigns() {
  const [all, waiting] = await Promise.all([get("/v1/campaigns"), first(MOST, "/lifetime_exceptions", { states: "W" })]);
  const decide = (text, id, state) => button(text, () => put(route("lifetime_exceptions", id), { state }));
  const body = [
    title("Lifetime campaigns"),
    lastRefusal(),
    card(null, null, table(all, "No campaigns. An administrator starts one with kestrel campaign add.",
      ["Campaign", (one) => [link(one.name, "campaign", { name: one.name }), " ", one.undone && badge(one.to_be_erased ? "undo unfinished" : "undone")]],
      ["Reason", (one) => one.reason, "prose"],
      ["Started", (one) => `${when(one.started_at)}, by ${one.account}`, "figure"],
      ["Datasets", (one) => count(one.datasets), "figure"],
      ["To be erased", (one) => count(one.to_be_erased), "figure"])),
    card("Exceptions that wait", null, table(grouped(waiting), "None.",
      ["Account", (one) => one.account],
      ["Datasets", (one) => one.dids.map((did) => h("p", didLink(did))), "name"],
      ["Until", (one) => dated(one.expires_at), "figure"],
      ["Reason", (one) => one.comments, "prose"],
      ["For administrators", (one) => h(".row", decide("Approve", one.id, "A"), decide("Reject", one.id, "R"))]),
    more(waiting, "The last exception may have more: see kestrel campaign exceptions.")),
  ];
  return { title: "Campaigns", command: "kestrel campaign list", body };
}

function plea(name) {
  const input = (label, properties) => h("label", label, h("input", { autocomplete: "off", ...properties }));
  const fields = h(".row", input("Keep until", { name: "until", placeholder: "2030-06-01" }), input("Because", { name: "because" }));
  const typed = (field) => fields.querySelector(`[name=${field}]`).value.trim();

  async function ask(did) {
    if (!typed("until") || !typed("because")) throw new Error("Say until when, and why.");
    const [scope, ...rest] = did.split(":");
    const filed = await post("/lifetime_exceptions", { dids: [{ scope, name: rest.join(":") }], expires_at: typed("until"), comments: typed("because") });
    if (Object.keys(filed.exceptions).length === 0) throw new Error(`${name} is no longer to erase ${did}.`);
  }

  return [fields, (did) => button("Ask to keep", () => ask(did), "campaigns", {})];
}

export async function campaign(query) {
  const { name = "", whose = "mine" } = query;
  const account = whose === "mine" ? (await get("/accounts/whoami")).account : null;
  const found = await first(MOST, route("v1", "campaigns", name), { account });
  const [fields, askButton] = plea(name);
  const body = [
    title(`Campaign ${name}`, tabs("campaign", { name }, "whose", whose, { mine: "What I own or have read", all: "All" }),
      h(".end", button("Undo the campaign", () => remove(route("v1", "campaigns", name)), "campaigns", {}))),
    lastRefusal(),
    banner("warn", "These datasets are ERASED when their time comes, unless a rule of another account keeps them or an exception is approved."),
    card(null, null, fields, table(found, "None.",
      ["Dataset", (one) => didLink(one.did), "name"],
      ["Owner", (one) => one.owner],
      ["Read by", (one) => one.readers.join(", "), "prose"],
      ["Stage", (one) => [badge(one.stage), one.waits_for.map((text) => h("p.dim", text))], "prose"],
      ["Due", (one) => one.due && dated(one.due), "figure"],
      ["", (one) => !["spared", "erased"].includes(one.stage) && askButton(one.did)]),
    more(found, "The command lists all.")),
  ];
  return { title: `Campaign ${name}`, command: `kestrel campaign show ${quoted(name)}`, body };
}
