import { get, orRefusal, put, route } from "../api.js";
import { address, go, h } from "../dom.js";
import { count, dated, duration, percent, plural, quoted, size, when } from "../format.js";
import {
  badge, banner, bar, card, columns, didLink, facts, filters, key, link, refusedFilter, ruleLink, storeLink, table, tabs, title,
} from "../parts.js";
import { waitingRule } from "./approvals.js";
import { causeName } from "./problems.js";

// A rule that waits only for an upload, for tape or for a lost file has nothing queued, and yet is not satisfied.
export const NONE_ACTIVE = "No rule has copies queued.";

const PAGE = 50;
const RATE_SPAN_MS = 60000;
const samples = new Map(); // For each rule in progress, [time, bytes verified] over the last minute.

// For lists, where asking the server about each rule would cost too much. Copies that end in bursts get no figure.
function timeLeft(one) {
  if (one.state !== "REPLICATING") {
    samples.delete(one.id);
    return null;
  }
  const now = Date.now();
  const seen = [...(samples.get(one.id) ?? []).filter(([at]) => now - at < RATE_SPAN_MS), [now, one.bytes_ok]];
  samples.set(one.id, seen);
  if (one.pending) return "planning";
  const [[then, before]] = seen;
  const thirds = [0, 1, 2, 3].map((n) => seen.findLast(([at]) => 3 * (at - then) <= n * (now - then))[1]);
  const steady = thirds.slice(1).every((verified, n) => verified > thirds[n]);
  return steady ? duration(Math.max(1, ((one.bytes - one.bytes_ok) * (now - then)) / (1000 * (one.bytes_ok - before)))) : null;
}

const total = (one) => one.ok + one.replicating + one.stuck;

const progress = (one) =>
  bar(`${count(one.ok)} verified, ${count(one.replicating)} on their way, ${count(one.stuck)} stuck`, total(one),
    ["ok", one.ok], ["owed", one.replicating], ["bad", one.stuck]);

export const progressKeys = () => [key("ok", "verified"), key("owed", "to come"), key("bad", "stuck")];

export function ruleTable(list, empty, brief = false) {
  const dataset = (one) => (brief ? h("a", { href: ruleLink(one.id).getAttribute("href"), title: one.did }, one.did) : didLink(one.did));
  return table(list, empty, ...[
    !brief && ["Rule", (one) => ruleLink(one.id)],
    ["Dataset", dataset, "name"],
    ["Account", (one) => link(one.account, "rules", { state: "all", account: one.account })],
    !brief && ["Wants", (one) => [`${one.copies} × `, h("code", { title: one.where }, one.where)], "name"],
    !brief && ["State", (one) => badge(one.state)],
    ["Progress", progress, "wide"],
    ["", (one) => (one.state === "OK" ? "100%" : percent(one.ok, total(one))), "figure"],
    ["Size", (one) => size(one.bytes), "figure"],
    ["Time left", (one) => timeLeft(one) ?? (brief && badge(one.state)), "figure"],
    !brief && ["Expires", (one) => one.expires_at && when(one.expires_at), "figure"],
  ].filter(Boolean));
}

export async function rules(query) {
  const { state = "active", account, did, cause, store, before } = query;
  const [found, causes] = await Promise.all([
    orRefusal(get("/v1/overview/rules", { state, account, did, cause, store, before, limit: PAGE })),
    state === "stuck" && !cause && !account && get("/v1/overview/problems").then(({ stuck }) => stuck),
  ]);
  const form = filters("rules", query, ["account", "Account"]);
  if (found instanceof Error) return refusedFilter("Rules", form, found);
  const states = { active: "In progress", stuck: "Stuck", all: "All" };
  const body = [
    title(cause ? `Stuck rules: ${causeName(query)}` : did ? `Rules on ${did}` : "Rules", tabs("rules", { account }, "state", state, states), h(".end", link("Waiting for approval", "approvals", {}), form)),
    causes.length > 0 && card("By cause", null, table(causes, "",
      ["Cause", (one) => link(causeName(one), "rules", { state, cause: one.cause, store: one.store })],
      ["Rules", (one) => count(one.rules), "figure"], ["Since", (one) => when(one.since), "figure"],
      ["For example", (one) => one.example, "prose"])),
    card(null, null, ruleTable(found.rules, state === "active" ? NONE_ACTIVE : "No such rules."),
      found.next && h("p.note", link("Older rules", "rules", { ...query, before: found.next })),
      state === "active" && found.rules.length === PAGE && h("p.note", `These are the ${PAGE} with the most left to do.`)),
  ];
  const whose = did ? quoted(did) : account ? `--account ${quoted(account)}` : "--all";
  const which = state === "stuck" ? " --state stuck" : "";
  return { title: "Rules", command: `kestrel rule list ${whose}${which}`, body };
}

const waits = (groups) =>
  table(groups, "",
    ["Cause", (one) => [h(one.stuck ? "strong.toned.bad" : "span", one.cause), [one.error, one.limit].map((text) => text && h("p.dim", text))], "prose"],
    ["Wanted at", (one) => one.store && storeLink(one.store)],
    ["Links", (one) => one.store && link("show", "transfers", { to: `store:${one.store}` })],
    ["At fault", (one) => one.at_fault && storeLink(one.at_fault)],
    ["Files", (one) => count(one.files), "figure"],
    ["Since", (one) => one.since && when(one.since), "figure"],
    ["Next try", (one) => (one.next_attempt || one.expected_start) && when(one.next_attempt || one.expected_start), "figure"],
    ["Who can act", (one) => one.who_can_act, "prose"]);

export const wants = (terms, one) =>
  facts({
    Dataset: didLink(one.did),
    Copies: link(terms.wish, "stores", { where: one.where }),
    Media: terms.tapes > 0 && `${terms.tapes} on tape, ${terms.copies - terms.tapes} on disk`,
    Heirs: terms.heirs.length > 0 && `${terms.heirs.join(", ")}, for drained stores`,
    Erases: terms.erases && "the data, when the rule ends",
    Account: link(one.account, "quotas", { account: one.account }),
    Grouping: terms.grouping.toLowerCase(),
    Activity: terms.activity,
    Locked: terms.locked && "yes",
    Comment: terms.comments,
    Made: when(one.created_at),
    Expires: one.expires_at ? dated(one.expires_at) : "never",
  });

// Commands print only the start of an id.
export const wholeId = async (prefix = "") =>
  (/^[0-9a-f]{32}$/.test(prefix) ? prefix : (await get("/v1/rule-id", { prefix: prefix.toLowerCase().replaceAll("-", "") })).id);

let refusal = null; // Of the last press of Pause or Resume. It outlasts a refresh.

function pauseButton(id, paused) {
  const press = () =>
    put(route("v1", "rules", id), { paused: !paused }).then(() => null, ({ message }) => ({ id, message, until: Date.now() + 10000 })).then((refused) => {
      refusal = refused;
      go("rule", { id });
    });
  return h("button.plain", { type: "button", onclick: press }, paused ? "Resume" : "Pause");
}

export async function rule(query) {
  const id = await wholeId(query.id);
  const terms = await get(route("rules", id));
  if (terms.state === "WAITING_APPROVAL") return waitingRule(terms);
  const [{ groups, seconds_left }, { rules: [one] }] = await Promise.all([
    get(route("v1", "rules", id, "explanation")), get("/v1/overview/rules", { id }),
  ]);
  const rate = groups.reduce((sum, group) => sum + (group.rate ?? 0), 0);
  const left = seconds_left > 0 && duration(Math.max(1, seconds_left)) + (one.state === "STUCK" ? ", for what is not stuck" : "");
  const body = [
    title(["Rule ", h("code", one.id)], badge(one.state),
      h(".end", pauseButton(id, terms.paused), h("a.button", { href: address("change-rule", { id }) }, "Change or remove"))),
    refusal?.id === id && Date.now() < refusal.until && banner("bad", refusal.message),
    terms.erases && one.expires_at && banner("warn", `It says “delete after”: ${one.did} is erased ${dated(one.expires_at)}.`),
    one.error && banner("bad", one.error),
    columns(
      card("What it wants", null, wants(terms, one)),
      card("How far it is", progressKeys(), h(".stack", progress(one), facts({
        Verified: `${plural(one.ok, "file copy", "file copies")} of ${count(total(one))}, ${size(one.bytes_ok)} of ${size(one.bytes)}`,
        "On their way": count(one.replicating),
        Stuck: count(one.stuck),
        Rate: rate > 0 && `${size(rate)}/s`,
        "Time left": left,
      })))),
    groups.length > 0 && card("What it waits for", null, waits(groups)),
  ];
  return { title: `Rule ${id.slice(0, 8)}`, command: `kestrel rule ${one.state === "OK" ? "show" : "explain"} ${one.id}`, body };
}
