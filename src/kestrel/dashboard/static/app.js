// Shows the view that the address names, and keeps it fresh.
//
// A view is an async function from the address's parameters to {title, command, body}. `still: true` stops the
// refreshing, for a form or a search.

import { fetchedAt, get, post, signedIn, signOut, useToken } from "./api.js";
import { go, present } from "./dom.js";
import { duration } from "./format.js";
import { banner } from "./parts.js";
import { dataset, datasets } from "./views/datasets.js";
import { findings } from "./views/findings.js";
import { newRule } from "./views/new-rule.js";
import { overview } from "./views/overview.js";
import { quotas } from "./views/quotas.js";
import { rule, rules } from "./views/rules.js";
import { signInForm } from "./views/sign-in.js";
import { store, stores } from "./views/stores.js";
import { transfers } from "./views/transfers.js";

const VIEWS = new Map(Object.entries({
  "": overview, rules, rule, transfers, stores, store, datasets, dataset, quotas, findings, "new-rule": newRule,
}));
const REFRESH_MS = 4000;
const LATE_MS = 6000; // After it was due to be renewed.
const STILL_FRESH_MS = 30000; // For a view that is never renewed.
const REST = 10; // A costly view rests this many times as long as it took, to spare the catalogue.

const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");
const search = document.querySelector("#search");
let turn = 0; // An answer to an earlier turn is dropped.
let timer;
let shownAt = null;
let freshUntil = Infinity;
let failure = ""; // Of the last try to renew the view.

function place() {
  const [path, parameters] = location.hash.replace(/^#\/?/, "").split("?");
  return [path, Object.fromEntries(new URLSearchParams(parameters))];
}

function show({ title, command = "", body }) {
  const focused = main.contains(document.activeElement) && document.activeElement.getAttribute("href");
  main.replaceChildren(...present(body));
  if (focused) main.querySelector(`a[href="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  main.querySelector("[autofocus]")?.focus();
  document.title = `${title} · Kestrel`;
  document.querySelector("#command").textContent = command;
  shownAt = command ? fetchedAt() : null;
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

// Redrawing would take away what someone is typing or selecting.
const inUse = () => main.querySelector("input:focus") || getSelection().toString();

async function draw(again = false) {
  const mine = ++turn;
  const [path, query] = place();
  clearTimeout(timer);
  document.body.classList.toggle("signed-out", !signedIn());
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = [`#/${path}`, `#/${path}s`].includes(tab.hash) ? "page" : null;
  }
  const started = Date.now();
  const rest = () => Math.max(REFRESH_MS, REST * (Date.now() - started));
  let page;
  if (!again) freshUntil = Math.min(freshUntil, started + 1000); // The last view must not pass for the new one.
  fetchedAt(); // Forgets the last view's answers.
  try {
    const view = signedIn() ? (VIEWS.get(path) ?? overview) : () => signInForm(() => draw());
    if (!(again && document.hidden)) page = await view(query);
    if (mine !== turn) return;
    if (page) failure = "";
    if (page && !(again && inUse())) {
      show(page);
      freshUntil = Date.now() + (page.still ? STILL_FRESH_MS : rest() + (Date.now() - started) + LATE_MS);
    }
  } catch (error) {
    if (mine !== turn) return;
    if (error.status === 401) return leave();
    failure = again && !(error.status < 429) ? error.message : "";
    if (!failure) show({ title: "Error", body: banner("bad", error.message), still: true });
  }
  showAge();
  if (!page?.still) timer = setTimeout(draw, page ? rest() : REFRESH_MS, true);
}

function leave() {
  signOut();
  draw();
}

async function find(text) {
  const found = (path, query) => get(path, query).catch(() => null);
  const [ruleFound, storeFound] = await Promise.all([
    /^[0-9a-f-]{4,36}$/i.test(text) && found("/v1/rule-id", { prefix: text.toLowerCase().replaceAll("-", "") }),
    found("/v1/stores").then((all) => all?.find(({ name }) => name.toLowerCase() === text.toLowerCase())),
  ]);
  if (storeFound) go("store", { name: storeFound.name });
  else if (ruleFound) go("rule", { id: ruleFound.id });
  else go("datasets", { q: text });
}

search.addEventListener("submit", (event) => {
  event.preventDefault();
  find(search.q.value.trim());
  search.reset();
  search.q.blur();
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input, select")) return;
  event.preventDefault();
  search.q.focus();
});
document.querySelector("#sign-out").addEventListener("click", () => post("/v1/logout").catch(() => {}).then(leave));
setInterval(showAge, 500);
addEventListener("visibilitychange", showAge);

function arrive() {
  // `kestrel dashboard --link` hands over its token in the fragment, which browsers never send to a server.
  const [, { token }] = place();
  if (token) {
    useToken(token);
    history.replaceState(null, "", "#/");
  }
  scrollTo(0, 0);
  draw();
}

addEventListener("hashchange", arrive);
arrive();
