// Calls to the same API that the command line uses. The token lasts as long as the tab.

import { queryString } from "./dom.js";

const TOKEN = "kestrel.token";
const ACCOUNT = "kestrel.account"; // An issuer's token names none.
const TIMEOUT_MS = 20000;

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const signedIn = () => sessionStorage.getItem(TOKEN) !== null;
export const signOut = () => sessionStorage.removeItem(TOKEN);

export function useToken(token, account = "") {
  sessionStorage.setItem(TOKEN, token);
  sessionStorage.setItem(ACCOUNT, encodeURIComponent(account));
}

async function send(path, options) {
  let response;
  try {
    // Relative, so that the dashboard also works under a proxy's prefix.
    response = await fetch(`..${path}`, { ...options, cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
  } catch {
    throw new Refusal(503, "Kestrel is not answering.");
  }
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw new Refusal(response.status, body.ExceptionMessage ?? `The server answered ${response.status}.`);
}

export async function signIn(username, password, account) {
  const body = JSON.stringify({ username, password, account: account || null });
  useToken((await (await send("/v1/login", { method: "POST", body })).json()).token);
}

function authorised(method, path, body, more) {
  const headers = { "X-Rucio-Auth-Token": sessionStorage.getItem(TOKEN), "X-Rucio-Account": sessionStorage.getItem(ACCOUNT) ?? "", ...more };
  return send(path, { method, headers, body: body && JSON.stringify(body) });
}

async function call(method, path, body, headers) {
  const response = await authorised(method, path, body, headers);
  const text = await response.text();
  if (response.headers.get("Content-Type") !== "application/x-json-stream") return text ? JSON.parse(text) : null;
  return text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
}

export const route = (...parts) => parts.map((part) => `/${encodeURIComponent(part)}`).join("");
export const get = (path, query = {}) => call("GET", path + queryString(query));
export const post = (path, body) => call("POST", path, body);
export const put = (path, body) => call("PUT", path, body);
export const remove = (path) => call("DELETE", path, {});

export const newId = () => Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");

// A call that acts once, however often it is made. So its button can be pressed again after a lost answer.
export function once(method, path, body) {
  const id = newId();
  let tries = 0;
  return () => call(method, path, body, { "X-Kestrel-Try": `${id}/${tries++}` });
}

// A mistake in what someone has typed is given back, so that the page can keep the box in which to mend it.
export const orRefusal = (answer) =>
  answer.catch((error) => (error.status >= 400 && error.status < 429 && error.status !== 401 ? error : Promise.reject(error)));

const remembered = new Map();
let oldestReuse = Infinity;

async function allAnswer() {
  const silent = (await get("/v1/status")).cells.find((one) => !one.answers);
  if (silent) throw new Refusal(503, `Cell ${silent.cell} is not answering.`);
}

// For an answer that is costly and changes slowly.
export async function getSeldom(path) {
  if (!(Date.now() < remembered.get(path)?.at + 30000)) remembered.set(path, { answer: await get(path), at: Date.now() });
  else await allAnswer(); // Otherwise a page that asks for nothing else would not notice an outage.
  oldestReuse = Math.min(oldestReuse, remembered.get(path).at);
  return remembered.get(path).answer;
}

// When the oldest answer was fetched, of those given since this was last asked.
export function fetchedAt() {
  const at = Math.min(oldestReuse, Date.now());
  oldestReuse = Infinity;
  return at;
}

// The first values of a stream that may be very long.
export async function first(most, path, query = {}) {
  const response = await authorised("GET", path + queryString(query));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let lines = [""];
  while (lines.length <= most) {
    const { done, value } = await reader.read();
    if (done) break;
    lines = [...lines.slice(0, -1), ...(lines.at(-1) + value).split("\n")].filter((line, n, all) => line || n === all.length - 1);
  }
  reader.cancel();
  return lines.slice(0, -1).slice(0, most).map((line) => JSON.parse(line));
}
