// What needs someone's attention, one card for each kind.

import { h } from "../dom.js";
import { count, duration, percent, plural, secondsSince, size } from "../format.js";
import { banner, descending, fill, fullness, link, NEARLY_FULL, storeLink } from "../parts.js";
import { darkFiles } from "./findings.js";

const SHOWN = 3;
const ROLES = ["evaluator", "mover", "verifier", "expirer", "reaper", "auditor"];

const item = (subject, figure, ...detail) => h("li", h("div", h("span", subject), h("span.dim.figure", figure)), detail);
// A card has no room for the request that failed, nor for the store's name again. The tooltip has both.
const gist = (text) => text.replace(/ \([A-Z]+ http.*\)$/, "").replace(/^[A-Z0-9_-]+: |(?<=: )[A-Z0-9_-]+: /, "");
const reason = (text, since) => text && h("p", { title: text }, since && `For ${duration(secondsSince(since))}. `, gist(text));

function problem(tone, heading, items, [view, query]) {
  const more = items.length > SHOWN && link(`all ${count(items.length)}`, view, query);
  return items.length > 0 &&
    h(`section.card.${tone}`, h(".title", h("h2", heading), h(".end", more)), h("ul", items.slice(0, SHOWN)));
}

export const causeName = ({ cause, store }) =>
  ({ failing: `Held up by ${store}`, unplaced: "No quota or no store", lost: "Files are lost" })[cause];

const stuckItem = (one) =>
  item(link(causeName(one), "rules", { state: "stuck", cause: one.cause, store: one.store }),
    plural(one.rules, "rule"), reason(one.example, one.since));

const lostItem = (one) =>
  item([link("No copy left", "findings"), `, owned by ${one.account}`],
    `${plural(one.files, "file")}, ${size(one.bytes)}`);

const darkItem = (one) =>
  item(["Dark at ", link(one.store, "findings", { store: one.store })], `${plural(darkFiles(one), "file")}, ${size(one.dark_bytes)}`,
    reason(one.waiting.join(" ")));

const auditItem = (one) => item(link(one.store, "findings", { store: one.store }), "needs you", reason(one.waiting.join(" ")));

const quotaItem = (one) =>
  item([link(one.account, "quotas", { account: one.account }), h("span.dim", one.expression === "*" ? " at all stores" : ` at ${one.expression}`)],
    `${percent(one.used, one.limit)} of ${size(one.limit)}`, fill(one.used, one.limit));

const fullItem = (one) => item(storeLink(one.name), `${percent(one.bytes, one.capacity)} full`, fill(one.bytes, one.capacity));

export function problems(status, { stuck, lost }, quotas, audits) {
  const sick = status.stores.filter((one) => one.state === "sick");
  const full = status.stores.filter((one) => fullness(one.bytes, one.capacity) >= NEARLY_FULL);
  const used = (one) => fullness(one.used, one.limit);
  const tight = quotas.filter((one) => used(one) >= NEARLY_FULL).sort(descending(used));
  const dark = audits.filter(darkFiles).sort(descending(darkFiles));
  const waiting = audits.filter((one) => one.waiting.length && !darkFiles(one) && !one.losses.lost);
  const total = (rows, of) => rows.reduce((sum, one) => sum + of(one), 0);
  const joined = (...parts) => parts.filter(([amount]) => amount).map(([, text]) => text).join(", ");
  const cards = [
    problem(sick.length ? "bad" : "warn",
      joined([sick.length, plural(sick.length, "sick store")], [full.length, `${plural(full.length, "store")} nearly full`]),
      [...sick.map((one) => item(storeLink(one.name), one.site, reason(one.reason))), ...full.map(fullItem)], ["stores"]),
    problem("bad", status.stuck_rules ? plural(status.stuck_rules, "stuck rule") : "Stuck rules", stuck.map(stuckItem),
      ["rules", { state: "stuck" }]),
    problem(lost.length ? "bad" : "warn",
      joined([lost.length, plural(total(lost, (one) => one.files), "lost file")],
        [dark.length, plural(total(dark, darkFiles), "dark file")]) || "The audit is held up",
      [...lost.map(lostItem), ...dark.map(darkItem), ...waiting.map(auditItem)], ["findings"]),
    problem("warn", `${plural(tight.length, "quota")} near the limit`, tight.map(quotaItem), ["quotas"]),
  ].filter(Boolean);
  const absent = ROLES.filter((role) => !status.workers.some((worker) => worker.role === role));
  const notices = [
    absent.length > 0 && banner("bad", `No ${absent.join(" or ")} is running. That work waits until one starts.`),
    status.deletion_paused && banner("warn", "All deletion is paused. Stores fill up until it is resumed."),
  ].filter(Boolean);
  if (!cards.length && !notices.length) return banner("ok", "All is well: no sick store, stuck rule, lost file or full quota.");
  return [notices, cards.length > 0 && h(".problems", cards)];
}
