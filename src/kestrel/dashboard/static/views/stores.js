import { get, orRefusal } from "../api.js";
import { h } from "../dom.js";
import { count, plural, quoted, size } from "../format.js";
import {
  badge, banner, card, columns, descending, facts, fill, filters, fullness, link, percentFull, refusedFilter, shortened, storeLink, table, title,
} from "../parts.js";
import { linksCard, throughputCard, trafficFor } from "./transfers.js";

const MOST = 200;

// Sick stores first, then others that are out of service, then the fullest.
export const byNeed = (list) =>
  list.toSorted(descending((one) => one.bytes)).sort(descending((one) =>
    (one.state === "sick") * 100 + (one.state !== "ok") * 10 + fullness(one.used_bytes, one.capacity)));

export const storeTable = (list, brief = false) =>
  table(list, "No stores.", ...[
    ["Store", (one) => storeLink(one.name), "name"],
    !brief && ["Type", (one) => one.type],
    !brief && ["Site", (one) => one.site],
    ["State", (one) => badge(one.state)],
    ["Fill", (one) => one.used_bytes !== null && fill(one.used_bytes, one.capacity), "wide"],
    ["", (one) => one.used_bytes !== null && percentFull(one.used_bytes, one.capacity), "figure"],
    ["Holds", (one) => one.bytes !== null && size(one.bytes), "figure"],
    ["Files", (one) => one.files !== null && count(one.files), "figure"],
    !brief && ["Why", (one) => h("span", { title: one.reason }, one.reason), "name"],
  ].filter(Boolean));

export async function stores(query) {
  const [all, matching] = await Promise.all([get("/v1/stores"), query.where && orRefusal(get("/rses/", { expression: query.where }))]);
  const form = filters("stores", query, ["where", "type=disk&continent=asia"]);
  if (matching instanceof Error) return refusedFilter("Stores", form, matching);
  const names = matching && new Set(matching.map((one) => one.rse));
  const list = byNeed(all.filter((one) => !names || names.has(one.name)));
  const body = [
    title("Stores", h(".end", form)),
    all[0]?.silent_cells.map((cell) => banner("bad", `Cell ${cell} is not answering, so the stores' totals are unknown.`)),
    card(null, null, storeTable(list.slice(0, MOST)), shortened(MOST, list.length, "Narrow them with an expression.")),
  ];
  return { title: "Stores", command: `kestrel store list${query.where ? ` --where ${quoted(query.where)}` : ""}`, body };
}

export async function store(query) {
  const { name = "" } = query;
  const [all, inbound, outbound] = await Promise.all([
    get("/v1/stores"), trafficFor({ ...query, to: `store:${name}` }), trafficFor({ ...query, from: `store:${name}` }),
  ]);
  const one = all.find((each) => each.name === name);
  if (!one) return { title: "Store", body: banner("bad", `There is no store ${name}.`) };
  const body = [
    title(name, badge(one.state)),
    one.reason && banner(one.state === "sick" ? "bad" : "warn", one.reason),
    columns(
      card("Store", null, facts({
        URL: h("code", one.url),
        Type: one.type,
        Holds: `${plural(one.files, "file")}, ${size(one.bytes)}${one.capacity !== null ? ` of ${size(one.capacity)}` : ""}`,
        "On the way in or out": one.used_bytes > one.bytes && size(one.used_bytes - one.bytes),
        Fill: one.capacity !== null && fill(one.used_bytes, one.capacity),
        ...Object.fromEntries(Object.entries(one.attributes).map(([attribute, value]) =>
          [`${attribute} =`, link(value, "stores", { where: `${attribute}=${value}` })])),
        Findings: link("its lost and dark files", "findings", { store: name }),
        Rules: link("those that are stuck on it", "rules", { state: "stuck", cause: "failing", store: name }),
      })),
      throughputCard("store", query, inbound, "Copies arriving")),
    columns(linksCard("store", query, inbound, "Links to it"), linksCard("store", query, outbound, "Links from it")),
  ];
  return { title: name, command: `kestrel store show ${quoted(name)}`, body };
}
