// What was stored, copied and read, day by day.

import { getSeldom, orRefusal } from "../api.js";
import { byDay } from "../chart.js";
import { h, queryString } from "../dom.js";
import { count, percent, plural, quoted, size, when } from "../format.js";
import { bar, card, didLink, filters, key, link, refusedFilter, table, tabs, title } from "../parts.js";

const KINDS = { store: "Stores", account: "Accounts", scope: "Scopes", activity: "Activities", link: "Links", reads: "Reads" };
const SPANS = { 7: "7 d", 30: "30 d", 90: "90 d", 365: "1 year" };
const COLOURS = 8;
const MOST = 50;
const NOTES = {
  store: "Sizes include the replicas that are on their way in or out.",
  account: "As in a quota, a replica counts once for each rule that locks it.",
  scope: "A replica counts once for each of the scope's datasets that has its file. A file in no dataset counts if it has a rule.",
};

const sum = (figures) => figures.reduce((total, one) => total + one, 0);
const fetched = (path, query) => orRefusal(getSeldom(path + queryString(query)));
const flags = (values) => Object.entries(values).map(([flag, value]) => (value ? ` --${flag} ${quoted(value)}` : "")).join("");
const tone = (index) => (index < COLOURS ? `hue${index}` : "idle");

function change({ bytes }) {
  const gain = bytes.at(-1) - bytes[0];
  return gain !== 0 && (gain > 0 ? "+" : "−") + size(Math.abs(gain));
}

// The largest have a colour each, and all others share one.
function plot({ days, total, series }, measure) {
  const layers = series.slice(0, COLOURS).map((one, index) => ({ name: one.name, tone: tone(index), values: one[measure] }));
  const rest = total[measure].map((all, day) => Math.max(0, all - sum(layers.map((layer) => layer.values[day]))));
  return byDay(days, [...layers, { name: "others", tone: "idle", values: rest }], measure);
}

async function held(query, by, days) {
  const { name, store } = query;
  const form = filters("usage", query, ["name", `One ${by}`], ...(by === "store" ? [] : [["store", "At one store"]]));
  const report = await fetched("/v1/usage", { by, name, store, days, limit: MOST });
  if (report instanceof Error) return { form, refusal: report };
  const measure = query.measure === "files" ? "files" : "bytes";
  const latest = report.total[measure].at(-1);
  const controls = [tabs("usage", query, "measure", measure, { bytes: "Bytes", files: "Files" }), " ", tabs("usage", query, "days", days, SPANS)];
  const cards = [
    card(`${name ? `Held by ${name}` : "Held"}${store ? ` at ${store}` : ""}: ${measure === "files" ? plural(latest, "file") : size(latest)}`, controls, plot(report, measure)),
    card(null, null,
      table(report.series, "Nothing is stored.",
        [KINDS[by], (one) => [key(tone(report.series.indexOf(one)), ""), link(one.name, "usage", { ...query, name: one.name })], "name"],
        ...(by === "store" ? [["By", (one) => ["account", "scope"].map((kind) => [link(kind, "usage", { by: kind, store: one.name, days }), " "])]] : []),
        ["Files", (one) => count(one.files.at(-1)), "figure"], ["Size", (one) => size(one.bytes.at(-1)), "figure"],
        [`Since ${report.days[0]}`, change, "figure"]),
      h("p.note", report.more && `These are the largest ${MOST}. `, `Counted ${when(report.counted_at)}. ${NOTES[by]}`)),
  ];
  return { form, cards, words: (name ? ` ${quoted(name)}` : "") + flags({ at: store, days }) };
}

async function carried(query, by, days) {
  const { from, to, activity } = query;
  const form = filters("usage", query, ["from", "From store"], ["to", "To store"], ["activity", "Activity"]);
  const measure = ["files", "failed"].includes(query.measure) ? query.measure : "bytes";
  const order = measure === "failed" ? "failed" : "bytes";
  const report = await fetched("/v1/usage/traffic", { by, source: from, destination: to, activity, order, days, limit: MOST });
  if (report instanceof Error) return { form, refusal: report };
  const narrowed = (name) => (by === "link" ? { by: "activity", from: name.split(" > ")[0], to: name.split(" > ")[1] } : { by: "link", activity: name });
  const controls = [tabs("usage", query, "measure", measure, { bytes: "Bytes", files: "Files", failed: "Failures" }), " ", tabs("usage", query, "days", days, SPANS)];
  const cards = [
    card(`Copied: ${size(sum(report.total.bytes))}. Failed attempts: ${count(sum(report.total.failed))}`, controls, plot(report, measure)),
    card(null, null,
      table(report.series, "Nothing was copied.",
        [KINDS[by], (one) => [key(tone(report.series.indexOf(one)), ""), link(one.name, "usage", { ...query, ...narrowed(one.name) })], "prose"],
        ["Copies", (one) => count(sum(one.files)), "figure"], ["Size", (one) => size(sum(one.bytes)), "figure"],
        ["Share", (one) => percent(sum(one.bytes), sum(report.total.bytes)), "figure"], ["Failed", (one) => count(sum(one.failed)), "figure"]),
      report.more && h("p.note", `These are the first ${MOST}.`)),
  ];
  const named = by === "link" ? flags({ activity }) : activity ? ` ${quoted(activity)}` : "";
  return { form, cards, words: named + flags({ from, to, days }) + (order === "failed" ? " --failing" : "") };
}

async function read(query) {
  const { scope } = query;
  const form = filters("usage", query, ["scope", "One scope"]);
  const list = await fetched("/v1/usage/reads", { scope, limit: MOST });
  if (list instanceof Error) return { form, refusal: list };
  const cards = card("Most read datasets", null,
    table(list, "Nothing has been read.", ["Dataset", (one) => didLink(one.did), "name"],
      ["", (one) => bar(`${count(one.reads)} reads`, list[0].reads, ["busy", one.reads]), "wide"],
      ["Reads", (one) => count(one.reads), "figure"], ["Last read", (one) => when(one.read_at), "figure"]),
    h("p.note", "Each look-up or download of one of its files is a read."));
  return { form, cards, words: scope ? ` ${quoted(scope)}` : "" };
}

export async function usage(query) {
  const by = Object.hasOwn(KINDS, query.by ?? "") ? query.by : "store";
  const { form, refusal, cards, words } = await (by === "reads" ? read : by in NOTES ? held : carried)(query, by, query.days ?? "30");
  if (refusal) return refusedFilter("Usage", form, refusal);
  const body = [title("Usage", tabs("usage", { days: query.days }, "by", by, KINDS), h(".end", form)), cards];
  return { title: "Usage", command: `kestrel usage ${KINDS[by].toLowerCase()}${words}`, body };
}
