// Traffic between stores. A row or column of the grid is a group of stores, written as store:NAME, site:NAME or
// continent:NAME. The server picks the finest groups that fit on a screen, and a click zooms in.

import { get } from "../api.js";
import { throughput } from "../chart.js";
import { address, h } from "../dom.js";
import { brief, count, percent, plural, size } from "../format.js";
import { card, key, link, storeLink, table, tabs, title } from "../parts.js";

const SPANS = { "5min": "5 min", "15min": "15 min", "1h": "1 h" };
const FAILING = 0.1; // The share of failures from which a link is shown in red.

const nameOf = (group) => group.slice(group.indexOf(":") + 1);
const spanOf = (query) => query.span ?? "15min";

export const trafficFor = (query, most = 12) =>
  get("/v1/overview/traffic", { span: spanOf(query), source: query.from, destination: query.to, most });

export function throughputCard(view, query, traffic, heading = "Throughput") {
  const measure = query.measure === "bytes" ? "bytes" : "files";
  const controls = [
    measure === "files" && [key("busy", "copied"), key("bad", "failed")], " ",
    tabs(view, query, "measure", measure, { files: "Files", bytes: "Bytes" }), " ",
    tabs(view, query, "span", spanOf(query), SPANS),
  ];
  return card(heading, controls, throughput(traffic.points, traffic.step, measure));
}

function cell(one, busiest, query) {
  if (!one) return h("td");
  const tried = one.files + one.failed;
  const failing = one.failed >= FAILING * tried;
  const heat = failing ? 20 + (35 * one.failed) / tried : 8 + 47 * Math.sqrt(one.files / busiest);
  const tip = `${nameOf(one.source)} → ${nameOf(one.destination)}: ${count(one.files)} copied (${size(one.bytes)}), ${count(one.failed)} failed`;
  const href = address("transfers", { span: query.span, from: one.source, to: one.destination });
  return h(failing ? "td.bad" : "td", { style: { "--heat": `${heat}%` } },
    h("a", { href, title: tip, "aria-label": tip }, failing ? `✕ ${percent(one.failed, tried)}` : brief(one.files, 2)));
}

export function linksCard(view, query, { sources, destinations, sick, links, left_out: leftOut }, heading = "Links") {
  if (!links.length) return card(heading, null, h("p.empty", `Nothing was copied in the last ${SPANS[spanOf(query)] ?? query.span}.`));
  const between = Map.groupBy(links, (one) => one.source);
  const busiest = Math.max(...links.map((one) => one.files));
  const many = destinations.length > (view === "transfers" ? 16 : 8);
  const label = (group, end) => h(sick.includes(group) ? "th.bad.toned" : "th",
    { scope: end === "from" ? "row" : "col", title: sick.includes(group) && "A store here is sick." },
    link(end === "to" && !many ? nameOf(group).replace(/_(?=[^_]*$)/, "\n") : nameOf(group), "transfers", { span: query.span, from: query.from, to: query.to, [end]: group }));
  return card(heading, [key("busy", "files copied"), key("bad", "failing or sick")],
    h(many ? "table.matrix.many" : "table.matrix",
      h("thead", h("tr", h("th", "from ↓ to →"), destinations.map((group) => label(group, "to")))),
      h("tbody", sources.map((source) => h("tr", label(source, "from"), destinations.map((destination) =>
        cell(between.get(source)?.find((one) => one.destination === destination), busiest, query)))))),
    leftOut > 0 && h("p.note", `The most failing and busiest are shown, and ${plural(leftOut, "quieter link")} left out.`));
}

export async function transfers(query) {
  const traffic = await trafficFor(query, 30);
  const end = (group) => (group ? nameOf(group) : "anywhere");
  const zoomed = query.from || query.to;
  const body = [
    title(zoomed ? `From ${end(query.from)} to ${end(query.to)}` : "Transfers", zoomed && link("all links", "transfers", { span: query.span })),
    traffic.errors.length > 0 && card("Links that fail most", null, table(traffic.errors, "",
      ["From", (one) => storeLink(one.source)], ["To", (one) => storeLink(one.destination)],
      ["Failed", (one) => count(one.failed), "figure"], ["Copied", (one) => count(one.files), "figure"],
      ["Last error", (one) => one.error, "prose"])),
    throughputCard("transfers", query, traffic),
    linksCard("transfers", query, traffic),
  ];
  return { title: "Transfers", command: "kestrel status", body };
}
