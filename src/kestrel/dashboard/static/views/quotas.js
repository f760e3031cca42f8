import { get, getSeldom, orRefusal } from "../api.js";
import { h } from "../dom.js";
import { quoted, size } from "../format.js";
import { card, descending, fill, filters, fullness, link, percentFull, refusedFilter, shortened, table, title } from "../parts.js";

const MOST = 200;

const taken = (one) => one.used + one.held;

export const quotaTable = (list) =>
  table(list, "No quotas.",
    ["Account", (one) => link(one.account, "rules", { state: "all", account: one.account })],
    ["Where", (one) => link(one.expression === "*" ? "all stores" : h("code", one.expression), "stores", { where: one.expression }), "name"],
    ["Use", (one) => fill(taken(one), one.limit), "wide"],
    ["", (one) => percentFull(taken(one), one.limit), "figure"],
    ["Used", (one) => size(one.used), "figure"],
    ["Limit", (one) => one.limit !== null && size(one.limit), "figure"],
    ["Held", (one) => one.held > 0 && size(one.held), "figure"]);

export async function quotas(query) {
  const { account } = query;
  const found = await (account ? orRefusal(get("/v1/quotas", { account })) : getSeldom("/v1/quotas"));
  const form = filters("quotas", query, ["account", "Account"]);
  if (found instanceof Error) return refusedFilter("Quotas", form, found);
  const list = found.toSorted(descending((one) => fullness(taken(one), one.limit)));
  const body = [
    title("Quotas", h(".end", form)),
    card(null, null, quotaTable(list.slice(0, MOST)), shortened(MOST, list.length, "The fullest come first."),
      h("p.note", "Held bytes are the uploads and last copies that no rule pays for. They count against the limit too.")),
  ];
  return { title: "Quotas", command: `kestrel quota list ${account ? quoted(account) : "--all"}`, body };
}
