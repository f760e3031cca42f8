// Where the catalogue and the stores disagree: lost files, missing replicas and dark files, with the evidence.

import { first, get, getSeldom, route } from "../api.js";
import { h } from "../dom.js";
import { count, plural, quoted, size, when } from "../format.js";
import { badge, banner, card, descending, didLink, link, table, title } from "../parts.js";

const MOST = 50;
const STILL_THERE = ["suspected", "confirmed", "held", "condemned", "deleting"];

const darkFiles = (audit) => STILL_THERE.reduce((total, state) => total + (audit.dark[state] ?? 0), 0);

const more = (rows, command) => rows.length === MOST && h("p.note", `These are the first ${MOST}. For all: `, h("code", command));

const lossTable = (rows, empty, command) => [
  table(rows, empty,
    ["File", (one) => didLink(one.did), "name"], ["Store", (one) => link(one.store, "findings", { store: one.store })],
    ["Owner", (one) => one.owner], ["Outcome", (one) => badge(one.outcome)], ["Found", (one) => when(one.found_at), "figure"],
    ["Evidence", (one) => [one.evidence, one.dump && h("span.dim", ` (dump no. ${one.dump})`)], "prose"]),
  more(rows, command),
];

const seenIn = (dumps) => dumps.length > 0 && [plural(dumps.length, "dump"), h("span.dim", ` (no. ${dumps.join(" and ")})`)];

const darkTable = (rows, judged, command) => [
  table(rows, judged ? "The dumps show nothing that the catalogue lacks." : "Unknown: no dump of this store has been judged.",
    ["Path", (one) => h("code", one.path), "prose"], ["Size", (one) => one.bytes !== null && size(one.bytes), "figure"],
    ["State", (one) => badge(one.state)], ["Since", (one) => when(one.changed_at), "figure"],
    ["Seen in", (one) => seenIn([one.first_dump, one.second_dump].filter(Boolean))],
    ["Note", (one) => one.note, "prose"]),
  more(rows, command),
];

async function atStore(store) {
  const [[audit], losses, dark] = await Promise.all([
    get("/v1/audit", { store }), first(MOST, route("v1", "audit", store, "losses")), first(MOST, route("v1", "audit", store, "dark")),
  ]);
  const body = [
    title(["Findings at ", link(store, "store", { name: store })]),
    audit.waiting.map((text) => banner("warn", text)),
    card("Replicas found missing or wrong", null, lossTable(losses, "None.", `kestrel audit losses ${quoted(store)}`)),
    card("Dark files", null, darkTable(dark, audit.last_judged, `kestrel audit dark ${quoted(store)}`)),
  ];
  return { title: `Findings at ${store}`, command: `kestrel audit show ${quoted(store)}`, body };
}

export async function findings({ store }) {
  if (store) return atStore(store);
  const [audits, lost] = await Promise.all([getSeldom("/v1/audit"), first(MOST, "/v1/lost")]);
  const weight = (one) => 1e9 * one.waiting.length + 1e6 * (one.losses.lost ?? 0) + (one.losses.repairing ?? 0) + darkFiles(one);
  const figure = (heading, of) => [heading, (one) => of(one) > 0 && count(of(one)), "figure"];
  const body = [
    title("Lost and dark files"),
    card("Files with no copy left", null, lossTable(lost, "No file is lost.", "kestrel audit lost")),
    card("By store", null, table(audits.toSorted(descending(weight)).slice(0, 200), "No stores.",
      ["Store", (one) => link(one.store, "findings", { store: one.store })],
      ["Last dump judged", (one) => (one.last_judged ? when(one.last_judged.judged_at) : h("span.dim", "never"))],
      figure("To probe", (one) => one.suspected), figure("Lost", (one) => one.losses.lost),
      figure("Being repaired", (one) => one.losses.repairing), figure("Repaired", (one) => one.losses.repaired),
      figure("Dark", darkFiles), ["For an operator", (one) => one.waiting.join(" "), "prose"])),
  ];
  return { title: "Lost and dark files", command: "kestrel audit show", body };
}
