import { get, route } from "../api.js";
import { address, h } from "../dom.js";
import { count, plural, quoted, size } from "../format.js";
import { badge, bar, card, columns, didLink, facts, filters, storeLink, table, title } from "../parts.js";
import { ruleTable } from "./rules.js";

const MOST = 100;

function split(did) {
  const colon = did.indexOf(":");
  return colon < 0 ? [null, did] : [did.slice(0, colon), did.slice(colon + 1)];
}

export async function datasets(query) {
  const [scope, name] = split((query.q ?? "").trim());
  const pattern = name.includes("*") ? name : `*${name}*`;
  const found = await get("/v1/overview/datasets", { scope, pattern, limit: MOST + 1 });
  const body = [
    title("Datasets"),
    filters("datasets", query, ["q", "Part of a name, or scope:pattern with *"]),
    card(null, null,
      table(found.slice(0, MOST), "No dataset or container matches.",
        ["Name", (one) => didLink(one.did), "prose"], ["Type", (one) => one.type], ["Owner", (one) => one.owner],
        ["Files", (one) => one.files !== null && count(one.files), "figure"],
        ["Size", (one) => one.bytes !== null && size(one.bytes), "figure"]),
      found.length > MOST && h("p.note", `These are the newest ${MOST}. Give a scope or more of the name.`)),
  ];
  return { title: "Datasets", command: `kestrel dataset list ${quoted(`${scope ?? "SCOPE"}:${pattern}`)}`, body, still: true };
}

export async function dataset({ did = "" }) {
  const parts = split(did);
  const [found, { rules }] = await Promise.all([
    get(route("dids", ...parts), { dynamic_depth: "FILE" }), get("/v1/overview/rules", { state: "all", did }),
  ]);
  const held = found.type === "DATASET" ? await get(route("replicas", ...parts, "datasets")) : null;
  const body = [
    title(did, badge(found.type), h("a.button.end", { href: address("new-rule", { did }) }, "Add a rule")),
    columns(
      card("About", null, facts({
        Owner: found.account,
        Size: `${plural(found.length, "file")}, ${size(found.bytes)}`,
        State: found.type !== "FILE" && (found.open ? "open: more may join it" : "closed"),
      })),
      held && card("Where it is", null, table(held, "No store has any of its files.",
        ["Store", (one) => storeLink(one.rse)],
        ["", (one) => bar(`${count(one.available_length)} of ${count(one.length)}`, one.length,
          [one.available_length === one.length ? "ok" : "busy", one.available_length]), "wide"],
        ["Files", (one) => (one.available_length === one.length ? "all" : count(one.available_length)), "figure"]))),
    card("Rules", null, ruleTable(rules, "It has no rule of its own.")),
  ];
  return { title: did, command: `kestrel dataset show ${quoted(did)}`, body };
}
