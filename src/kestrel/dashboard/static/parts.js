// The pieces that pages are made of.

import { address, go, h, present } from "./dom.js";
import { percent, size } from "./format.js";

const TONES = {
  OK: "ok", ok: "ok", REPLICATING: "busy", STUCK: "bad", SUSPENDED: "warn", WAITING_APPROVAL: "warn", sick: "bad", silent: "bad", draining: "warn", downtime: "warn", off: "idle",
  AVAILABLE: "ok", COPYING: "busy", BAD: "bad",
  lost: "bad", repairing: "busy", repaired: "ok", held: "warn", confirmed: "warn",
};
const NEARLY_FULL = 0.9;

export const badge = (state) => h(`span.badge.${TONES[state] ?? "idle"}`, state.toLowerCase().replace("_", " "));
export const link = (text, view, values) => h("a", { href: address(view, values) }, text);
export const storeLink = (name) => link(name, "store", { name });
export const didLink = (did) => h("a", { href: address("dataset", { did }), title: did }, did);
export const ruleLink = (id) => link(h("code", id.slice(0, 8)), "rule", { id });
export const banner = (tone, ...children) => h(`p.banner.${tone}`, { role: "status" }, children);
export const title = (text, ...rest) => h(".title", h("h1", text), rest);
export const columns = (...cards) => h(".columns", cards);
export const key = (tone, text) => h(`span.key.${tone}`, text);

export const card = (heading, aside, ...children) =>
  h("section.card", heading && h(".title", h("h2", heading), aside && h(".end", aside)), children);

export const tiles = (...entries) =>
  h("section.card.tiles", entries.map(([label, value, detail]) =>
    h("div", h("span.dim", label), h("strong", value), h("span.dim", detail))));

export const facts = (values) =>
  h("dl", Object.entries(values).map(([label, value]) => present(value).length ? [h("dt", label), h("dd", value)] : null));

// The server says ERASED in each sentence about the end of data.
export const warnings = (lines) => lines.map((line) => banner(line.includes("ERASED") ? "bad" : "warn", line));

// Links to the same view with another value of one parameter.
export const tabs = (view, query, parameter, current, labels) =>
  h("span.tabs", Object.entries(labels).map(([value, label]) =>
    h("a", { href: address(view, { ...query, [parameter]: value }), "aria-current": value === current && "true" }, label)));

// Each column is [heading, cell of a row, class].
export function table(rows, empty, ...layout) {
  if (!rows.length) return h("p.empty", empty);
  return h("table",
    h("thead", h("tr", layout.map(([heading, , kind = ""]) => h(`th.${kind}`, { scope: "col" }, heading)))),
    h("tbody", rows.map((row) => h("tr", layout.map(([, cell, kind = ""]) => h(`td.${kind}`, cell(row)))))));
}

// Each part is [class, amount].
export const bar = (label, whole, ...parts) =>
  h(".bar", { role: "img", "aria-label": label, title: label }, parts.map(([kind, amount]) =>
    amount > 0 && h(`span.${kind}`, { style: { width: `${Math.min(100, (100 * amount) / whole)}%` } })));

export function fill(used, limit) {
  if (limit === null) return h("span.dim", "no limit");
  const tone = used >= limit ? "bad" : used >= NEARLY_FULL * limit ? "warn" : "busy";
  return bar(`${size(used)} of ${size(limit)}, ${percentFull(used, limit)}`, limit || 1, [tone, used]);
}

export const fullness = (used, limit) => (limit === null ? -1 : limit ? used / limit : used);
export const percentFull = (used, limit) => limit !== null && (limit ? percent(used, limit) : used ? "over" : "full");
export const descending = (measure) => (a, b) => measure(b) - measure(a);

// A row of inputs whose values go into the view's address.
export function filters(view, query, ...inputs) {
  const submit = (event) => {
    event.preventDefault();
    go(view, { ...query, before: null, ...Object.fromEntries(new FormData(event.target)) });
  };
  return h("form.row", { onsubmit: submit },
    inputs.map(([name, hint]) => h("input", { name, value: query[name], placeholder: hint, "aria-label": hint })),
    h("button.plain", "Find"));
}

export const refusedFilter = (heading, form, refusal) =>
  ({ title: heading, body: [title(heading, h(".end", form)), banner("bad", refusal.message)] });

export const shortened = (shown, all, advice) =>
  shown < all && h("p.note", `The first ${shown.toLocaleString("en")} of ${all.toLocaleString("en")}. ${advice}`);
