// The server's list of problems, one card for each kind.

import { h } from "../dom.js";
import { count } from "../format.js";
import { banner, link } from "../parts.js";

const SHOWN = 3;
const TONES = { urgent: "bad", warning: "warn", notice: "idle" };

const findings = ({ store }) => ["findings", { store }];
// The view that shows more of a case, or of them all. Other cases lead to their store, if they have one.
const VIEWS = {
  files_lost: findings, dark_files: findings, audit_waiting: findings, audit_overdue: findings,
  rules_stuck: ({ cause, store }) => ["rules", { state: "stuck", cause, store }],
  quota_tight: ({ account }) => ["quotas", { account }],
};

// A card has no room for the request that failed, nor for the store's name again. The tooltip has both.
const gist = (text) => text.replace(/ \([A-Z]+ http.*\)$/, "").replace(/^[A-Z0-9_-]+: |(?<=[:.] )[A-Z0-9_-]+: /, "");

export const causeName = ({ cause, store }) =>
  ({ failing: `Held up by ${store}`, unplaced: "No quota or no store", lost: "Files are lost" })[cause];

function item(kind, one) {
  const view = VIEWS[kind]?.(one) ?? (one.store && ["store", { name: one.store }]);
  return h("li",
    h("div", h("span", view ? link(one.subject, ...view) : one.subject), one.count > 1 && h("span.dim.figure", count(one.count))),
    one.detail && h("p", { title: one.detail }, gist(one.detail)));
}

function card({ kind, severity, summary, command, cases }) {
  const view = VIEWS[kind]?.({}) ?? (cases[0].store && ["stores"]);
  const more = cases.length > SHOWN && (view ? link("all", ...view) : h("code", command));
  return h(`section.card.${TONES[severity]}`,
    h(".title", h("h2", summary), h(".end", more)), h("ul", cases.slice(0, SHOWN).map((one) => item(kind, one))));
}

export const problems = (list) => (list.length ? h(".problems", list.map(card)) : banner("ok", "All is well."));
