// The rules that wait for approval.

import { first, put, remove, route } from "../api.js";
import { go, h } from "../dom.js";
import { plural, size, when } from "../format.js";
import { badge, banner, card, didLink, facts, link, ruleLink, table, tabs, title } from "../parts.js";

const MOST = 200;
let refusal = null; // Of the last press of a button. It outlasts a refresh.

export const lastRefusal = () => refusal && Date.now() < refusal.until && banner("bad", refusal.message);

// After the call it shows that view. After a refusal it draws this one again.
export const button = (text, call, ...view) =>
  h("button.plain", {
    type: "button",
    onclick: () => call().then(() => null, ({ message }) => ({ message, until: Date.now() + 15000 })).then((refused) => {
      refusal = refused;
      if (refused || view.length === 0) dispatchEvent(new HashChangeEvent("hashchange"));
      else go(...view);
    }),
  }, text);

function verdicts(id, ...afterDenial) {
  const reason = h("input", { name: `reason-${id}`, placeholder: "Reason for a denial", "aria-label": "Reason for a denial" });
  const decide = (options) => put(route("rules", id), { options });
  return h(".row", button("Approve", () => decide({ approve: true })), reason,
    button("Deny", () => decide({ approve: false, comment: reason.value || null }), ...afterDenial));
}

export async function approvals(query) {
  const { whose = "all" } = query;
  const found = await first(MOST, "/v1/approvals", { mine: whose === "mine" });
  const body = [
    title("Rules that wait for approval", tabs("approvals", {}, "whose", whose, { all: "All", mine: "For me to decide" })),
    lastRefusal(),
    card(null, null, table(found, "No rule waits for approval.",
      ["Rule", (one) => ruleLink(one.id)],
      ["Dataset", (one) => didLink(one.did), "name"],
      ["Account", (one) => link(one.account, "quotas", { account: one.account })],
      ["Wants", (one) => [h("code", one.wish), one.lifetime ? ` for ${one.lifetime}` : " for ever", one.comment && h("p.dim", one.comment)], "prose"],
      ["One copy", (one) => `${plural(one.files, "file")}, ${size(one.bytes)}`, "figure"],
      ["Asked", (one) => when(one.asked_at), "figure"],
      ["Decision", (one) => (one.may_approve ? verdicts(one.id) : [...one.approvers, "an administrator"].join(", "))]),
    found.length === MOST && h("p.note", `These are the ${MOST} oldest.`)),
  ];
  return { title: "Approvals", command: `kestrel rule approvals${whose === "mine" ? " --mine" : ""}`, body };
}

export function waitingRule(terms) {
  const { id, scope, name, account } = terms;
  const body = [
    title(["Rule ", h("code", id)], badge(terms.state), h(".end", button("Withdraw", () => remove(route("rules", id)), "approvals", {}))),
    lastRefusal(),
    banner("warn", `${terms.error} Until then it keeps nothing.`),
    card("What it wants", null, facts({
      Dataset: didLink(`${scope}:${name}`),
      Copies: link(terms.wish, "stores", { where: terms.rse_expression }),
      Account: link(account, "quotas", { account }),
      Comment: terms.comments,
    }), h("p.note", link("All that wait, with the buttons for approvers", "approvals", {}))),
  ];
  return { title: `Rule ${id.slice(0, 8)}`, command: `kestrel rule show ${id}`, body };
}
