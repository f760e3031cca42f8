// Shows the view that the address names, and keeps it fresh.
//
// A view is an async function from the address's parameters to {title, command, body}. `still: true` stops the
// refreshing, for a search. A form gives `renew`, which brings its figures up to date and leaves the rest alone.

import { fetchedAt, get, orRefusal, post, signedIn, signOut, useToken } from "./api.js";
import { address, go, present } from "./dom.js";
import { duration } from "./format.js";
import { banner } from "./parts.js";
import { approvals } from "./views/approvals.js";
import { campaign, campaigns } from "./views/campaigns.js";
import { changeRule } from "./views/change-rule.js";
import { dataset, datasets } from "./views/datasets.js";
import { findings } from "./views/findings.js";
import { newRule } from "./views/new-rule.js";
import { overview } from "./views/overview.js";
import { quotas } from "./views/quotas.js";
import { rule, rules } from "./views/rules.js";
import { signInForm } from "./views/sign-in.js";
import { store, stores } from "./views/stores.js";
import { transfers } from "./views/transfers.js";
import { usage } from "./views/usage.js";

const VIEWS = new Map(Object.entries({
  "": overview, rules, rule, transfers, stores, store, datasets, dataset, quotas, usage, findings, find, "new-rule": newRule,
  "change-rule": changeRule, approvals, campaigns, campaign,
}));
const REFRESH_MS = 4000;
const LATE_MS = 6000; // After it was due to be renewed.
const LONGEST_FRESH_MS = 30000; // However costly a view is, and for one that is never renewed.
const REST = 10; // A costly view rests this many times as long as it takes, to spare the catalogue.
const LONGEST_REST_MS = 20000;

const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");
const search = document.querySelector("#search");
let turn = 0; // An answer to an earlier turn is dropped.
let timer;
let shownAt = null;
let freshUntil = Infinity;
let failure = ""; // Of the last try to renew the view.
let lastTook = 0; // Likewise.
let ended = false; // The sign-in, and not by the button.
let form = null; // The view that is shown, if it renews itself.

function place() {
  const [path, parameters] = location.hash.replace(/^#\/?/, "").split("?");
  return [path, Object.fromEntries(new URLSearchParams(parameters))];
}

// A refresh must not undo what someone has typed or scrolled to. Returns how to put that back.
function keepPlace() {
  const typed = [...main.querySelectorAll("input")].filter((one) => one.value !== one.defaultValue || one === document.activeElement)
    .map((one) => [one.name, one.value, one === document.activeElement && [one.selectionStart, one.selectionEnd]]);
  const scrolled = [...main.querySelectorAll(".card")].map((one) => one.scrollLeft);
  return () => {
    for (const [name, value, cursor] of typed) {
      const input = main.querySelector(`input[name="${CSS.escape(name)}"]`);
      if (input) input.value = value;
      if (!input || !cursor) continue;
      input.focus({ preventScroll: true });
      input.setSelectionRange(...cursor);
    }
    main.querySelectorAll(".card").forEach((one, n) => (one.scrollLeft = scrolled[n] ?? 0));
  };
}

async function showAccount() {
  const who = document.querySelector("#sign-out");
  if (!signedIn()) who.textContent = "Sign out";
  else if (who.textContent === "Sign out") who.textContent = `Sign out ${(await get("/accounts/whoami")).account}`;
}

function show({ title, command = "", body }) {
  const focused = main.contains(document.activeElement) && document.activeElement.getAttribute("href");
  main.replaceChildren(...present(body));
  if (focused) main.querySelector(`a[href="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  main.querySelector("[autofocus]")?.focus();
  document.title = `${title} · Kestrel`;
  document.querySelector("#command").textContent = command;
}

// The mark goes by the age of what is shown, whatever has kept it from being renewed.
function showAge() {
  const age = shownAt ? Date.now() - shownAt : 0;
  const old = shownAt && Date.now() > freshUntil;
  const text = failure ? `${failure} The figures below are old. Trying again.` : old ? "The figures below are old." : "";
  document.querySelector("#age").textContent = shownAt ? `Updated ${duration(age / 1000)} ago` : "";
  if (trouble.textContent !== text) trouble.textContent = text;
  trouble.hidden = !text;
  main.classList.toggle("stale", Boolean(text));
}

// Redrawing would take away what someone is selecting.
const inUse = () => getSelection().toString();

async function draw(again = false) {
  const mine = ++turn;
  const [path, query] = place();
  clearTimeout(timer);
  document.body.classList.toggle("signed-out", !signedIn());
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = [`#/${path}`, `#/${path}s`].includes(tab.hash) ? "page" : null;
  }
  const started = Date.now();
  let page;
  let rest = REFRESH_MS;
  if (!again) [lastTook, form, freshUntil] = [0, null, Math.min(freshUntil, started + 1000)]; // The last view must not pass for this.
  fetchedAt(); // Forgets the last view's answers.
  try {
    const view = signedIn() ? (VIEWS.get(path) ?? overview) : () => signInForm(() => draw(), ended);
    const shown = form;
    if (!(again && document.hidden)) page = await (shown ? shown.renew().then(() => shown) : view(query));
    if (mine !== turn) return;
    if (page?.leadsTo) return location.replace(page.leadsTo);
    const cost = Math.min(lastTook, Date.now() - started); // One slow answer does not make a view costly.
    if (page) [failure, lastTook] = ["", Date.now() - started];
    rest = Math.min(Math.max(REFRESH_MS, REST * cost), LONGEST_REST_MS);
    if (page && (shown || !(again && inUse()))) {
      const putBack = again && keepPlace();
      if (!shown) show(page);
      if (!shown && putBack) putBack();
      form = page.renew ? page : null;
      shownAt = page.command ? Math.min(fetchedAt(), started) : null; // A late answer may be as old as its question.
      freshUntil = started + Math.min(page.still ? Infinity : rest + 2 * cost + LATE_MS, LONGEST_FRESH_MS);
    }
  } catch (error) {
    if (mine !== turn) return;
    if (error.status === 401) return leave(true);
    failure = again && (form || !(error.status < 429)) ? error.message : "";
    if (!failure) {
      show({ title: "Error", body: banner("bad", error.message) });
      shownAt = null;
    }
  }
  showAge();
  showAccount().catch(() => {}); // It is asked again at the next refresh.
  if (!page?.still) timer = setTimeout(draw, rest, true);
}

function leave(unasked) {
  ended = unasked;
  signOut();
  draw();
}

// A view like any other, so that a look-up that fails is shown and tried again. It only leads on to what was found.
async function find({ q = "" }) {
  const storeFound = (await get("/rses/")).find(({ rse }) => rse.toLowerCase() === q.toLowerCase());
  if (storeFound) return { leadsTo: address("store", { name: storeFound.rse }) };
  const prefix = q.toLowerCase().replaceAll("-", "");
  const { id } = /^[0-9a-f]{4,32}$/.test(prefix) && await orRefusal(get("/v1/rule-id", { prefix }));
  return { leadsTo: id ? address("rule", { id }) : address("datasets", { q }) };
}

search.addEventListener("submit", (event) => {
  event.preventDefault();
  go("find", { q: search.q.value.trim() });
  search.reset();
  search.q.blur();
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input, select")) return;
  event.preventDefault();
  search.q.focus();
});
document.querySelector("#sign-out").addEventListener("click", () => post("/v1/logout").catch(() => {}).then(() => leave(false)));
setInterval(showAge, 500);
addEventListener("visibilitychange", showAge);

function arrive() {
  // `kestrel dashboard --link` hands over its token in the fragment, which browsers never send to a server.
  const [, { token, account }] = place();
  if (token) {
    useToken(token, account);
    document.querySelector("#sign-out").textContent = "Sign out";
    history.replaceState(null, "", "#/");
  }
  scrollTo(0, 0);
  draw();
}

addEventListener("hashchange", arrive);
arrive();
