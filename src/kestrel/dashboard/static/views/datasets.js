import { first, get, orRefusal, post, route } from "../api.js";
import { address, h } from "../dom.js";
import { count, plural, quoted, size, when } from "../format.js";
import { badge, banner, bar, card, columns, didLink, facts, filters, link, storeLink, table, title } from "../parts.js";
import { ruleTable } from "./rules.js";

const MOST = 100;
const MOST_SCOPES = 10000;

function split(did) {
  const colon = did.indexOf(":");
  return colon < 0 ? [null, did] : [did.slice(0, colon), did.slice(colon + 1)];
}

// There are too many files to search by a part of the name, but a whole one is found at once.
async function filesNamed(scopes, name) {
  if (!name || name.includes("*")) return [];
  const found = await orRefusal(post("/dids/bulkmeta", { dids: scopes.slice(0, MOST_SCOPES).map((scope) => ({ scope, name })) }));
  return (found instanceof Error ? [] : found).filter((one) => one.did_type === "FILE")
    .map((one) => ({ did: `${one.scope}:${one.name}`, type: "file", owner: one.account, files: 1, bytes: one.bytes }));
}

export async function datasets(query) {
  const [scope, name] = split((query.q ?? "").trim());
  const pattern = name.includes("*") ? name : `*${name}*`;
  const search = (scope, pattern) => get("/v1/overview/datasets", { scope, pattern, limit: MOST + 1 });
  const scopes = scope ? [scope] : name ? await get("/scopes") : [];
  const named = !scope && scopes.find((one) => one.toLowerCase() === name.toLowerCase());
  const [files, inScope, matching] = await Promise.all([filesNamed(scopes, name), named ? search(named, "*") : [], search(scope, pattern)]);
  const found = [...new Map([...files, ...inScope, ...matching].map((one) => [one.did, one])).values()];
  const command = files.length ? `kestrel dataset show ${quoted(files[0].did)}`
    : inScope.length ? `kestrel dataset list ${quoted(`${named}:*`)}` : listing(matching, scope, pattern);
  const body = [
    title("Datasets", h(".end", h("a", { href: address("campaigns") }, "Lifetime campaigns"))),
    filters("datasets", query, ["q", "Part of a name, a scope, scope:pattern with *, or a file's whole name"]),
    card(null, null,
      table(found.slice(0, MOST), "Nothing matches. A file is found only by its whole name.",
        ["Name", (one) => didLink(one.did), "prose"], ["Type", (one) => one.type], ["Owner", (one) => one.owner],
        ["Files", (one) => one.files !== null && count(one.files), "figure"],
        ["Size", (one) => one.bytes !== null && size(one.bytes), "figure"]),
      found.length > MOST && h("p.note", `These are the newest ${MOST}. Give a scope or more of the name.`)),
  ];
  return { title: "Datasets", command, body, still: true };
}

// The command takes one scope and minds letter case, so it is spelt after what was found.
function listing([newest], scope, pattern) {
  if (!newest) return "kestrel dataset list";
  const [itsScope, name] = split(newest.did);
  const spelt = pattern.split("*").map((part) => name.substr(name.toLowerCase().indexOf(part.toLowerCase()), part.length));
  return `kestrel dataset list ${quoted(`${scope ?? itsScope}:${spelt.join("*")}`)}`;
}

export function erasureBanner({ did, stage, due, waits_for, rule }) {
  const text = {
    scheduled: due && `is to be erased ${when(due)}.`,
    waiting: `is being erased. That waits for ${waits_for.join(", ")}.`,
    window: due && `is being erased. That becomes final ${when(due)}.`,
  }[stage] ?? "is being erased.";
  const remedy = rule ? `kestrel rule update ${rule} --lifetime forever` : `kestrel erase ${quoted(did)} --undo`;
  return banner(stage === "scheduled" ? "warn" : "bad", `${did} ${text}`,
    stage !== "final" && [" To keep it: ", h("code", remedy)]);
}

// For a file, they include those of the datasets with which it goes.
const erasures = async (did) => (await get("/v1/erasures", { did })).map(erasureBanner);

async function whereFileIs([scope, name]) {
  const [{ states }] = await post("/replicas/list", { dids: [{ scope, name }], all_states: true, ignore_availability: true });
  const unwell = new Map((await get("/v1/stores")).filter((one) => one.state !== "ok").map((one) => [one.name, one]));
  const trouble = ([store]) => unwell.has(store) && ["The store is ", badge(unwell.get(store).state), " ", unwell.get(store).reason];
  const any = (...wanted) => Object.values(states).some((state) => wanted.includes(state));
  const lost = !any("TEMPORARY_UNAVAILABLE") && (any("BAD") || !any("COPYING"));
  return {
    warning: !any("AVAILABLE") &&
      (lost ? banner("bad", "It is lost: no good copy is left. ", link("See why", "findings")) : banner("warn", "No copy can be read now.")),
    places: table(Object.entries(states), "No store has it.", ["Store", ([store]) => storeLink(store)], ["State", ([, state]) => badge(state)],
      ["", trouble, "prose"]),
  };
}

async function lossesIn(did) {
  const { files, more } = await get("/v1/overview/lost", { did });
  return files > 0 && banner("bad", `${more ? "Over " : ""}${count(files)} of its files cannot be read: no good copy is left. `, link("See why", "findings"));
}

// A banner, if some of the data cannot be read.
export async function unreadable(did) {
  const { type } = await get(route("dids", ...split(did)));
  return type === "FILE" ? (await whereFileIs(split(did))).warning : lossesIn(did);
}

async function whereDatasetIs(parts, length) {
  const held = await get(route("replicas", ...parts, "datasets"));
  const absent = length - held.reduce((total, one) => total + one.available_length, 0);
  return {
    warning: absent > 0 && banner("warn", `No store lists at least ${count(absent)} of its files. They may still be being uploaded.`),
    places: table(held, "No store has any of its files.",
      ["Store", (one) => storeLink(one.rse)],
      ["", (one) => bar(`${count(one.available_length)} of ${count(one.length)}`, one.length,
        [one.available_length === one.length ? "ok" : "busy", one.available_length]), "wide"],
      ["Files", (one) => (one.available_length === one.length ? "all" : count(one.available_length)), "figure"]),
  };
}

const relatives = (found, empty) => [
  table(found.slice(0, MOST), empty, ["Name", (one) => didLink(`${one.scope}:${one.name}`), "name"], ["Type", (one) => badge(one.type)]),
  found.length > MOST && h("p.note", `These are the first ${MOST}.`),
];

export async function dataset({ did = "" }) {
  const parts = split(did);
  if (!parts[0]) return { leadsTo: address("datasets", { q: did }) };
  const [found, { rules, next }] = await Promise.all([
    get(route("dids", ...parts), { dynamic_depth: "FILE" }), get("/v1/overview/rules", { state: "all", did }),
  ]);
  const [lost, erasing, { warning, places }, read, parents, members] = await Promise.all([
    found.type !== "FILE" && lossesIn(did),
    erasures(did),
    found.type === "FILE" ? whereFileIs(parts) : found.type === "DATASET" ? whereDatasetIs(parts, found.length) : {},
    found.type === "DATASET" && get(route("v1", "collections", ...parts, "reads")),
    first(MOST + 1, route("dids", ...parts, "parents")),
    found.type === "CONTAINER" && first(MOST + 1, route("dids", ...parts, "dids")),
  ]);
  const body = [
    title(did, badge(found.type), h("a.button.end", { href: address("new-rule", { did }) }, "Add a rule")),
    lost || warning,
    erasing,
    columns(
      card("About", null, facts({
        Owner: found.account,
        Size: `${found.at_most ? "at most " : ""}${plural(found.length, "file")}, ${size(found.bytes)}`,
        State: found.type !== "FILE" && (found.open ? "open: more may join it" : "closed"),
        Reads: read && (read.reads ? `${count(read.reads)}, the last ${when(read.read_at)}` : "none"),
      })),
      places && card("Where it is", null, places),
      members && card("What it holds", null, relatives(members, "It is empty.")),
      parents.length > 0 && card("What holds it", null, relatives(parents, ""))),
    card("Rules", null, ruleTable(rules, "It has no rule of its own."),
      next && h("p.note", `These are the newest ${rules.length}. `, link("Older rules", "rules", { state: "all", did, before: next }))),
  ];
  return { title: did, command: `kestrel dataset show ${quoted(did)}`, body };
}
