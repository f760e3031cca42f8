import { get } from "../api.js";
import { brief, count, duration, percent, plural, size } from "../format.js";
import { badge, card, columns, link, table, tiles } from "../parts.js";
import { problems } from "./problems.js";
import { NONE_ACTIVE, progressKeys, ruleTable } from "./rules.js";
import { byNeed, storeTable } from "./stores.js";
import { linksCard, throughputCard, trafficFor } from "./transfers.js";

const ROWS = 7;
const sum = (rows, field) => rows.reduce((total, row) => total + row[field], 0);

function figures(status, traffic) {
  const recent = traffic.points.slice(-Math.ceil(60 / traffic.step));
  const seconds = recent.length * traffic.step;
  const [copied, failed] = [sum(recent, "files"), sum(recent, "failed")];
  const copies = status.queues.find((queue) => queue.job === "copy");
  const healthy = status.stores.filter((store) => store.state === "ok").length;
  return tiles(
    ["Stored", size(sum(status.stores, "bytes")), plural(sum(status.stores, "files"), "replica")],
    ["Copying", `${size(sum(recent, "bytes") / seconds)}/s`, `${brief(copied / seconds)} files a second`],
    ["Copies that succeed", copied + failed ? percent(copied, copied + failed) : "–", `in the last ${duration(seconds)}`],
    ["Waiting to be copied", plural(copies?.files ?? 0, "file"),
      copies ? `${size(copies.bytes)}, oldest ${duration(copies.oldest_seconds)}` : "nothing waits"],
    ["Healthy stores", `${count(healthy)} of ${count(status.stores.length)}`, `${plural(status.workers.length, "process", "processes")} running`]);
}

const cellsCard = ({ cells, workers }) =>
  card("Cells", null, table(cells, "",
    ["Cell", (one) => `${one.cell}`, "name"],
    ["State", (one) => badge(one.answers ? "ok" : "silent")],
    ["Daemons", (one) => one.answers && count(workers.filter(({ cell, role }) => cell === one.cell && role !== "api").length), "figure"],
    ["Files waiting", (one) => one.answers && count(sum(one.queues, "files")), "figure"],
    ["Transactions that cross", (one) => one.answers && percent(one.crossings_per_second, one.transactions_per_second), "figure"],
    ["Prepared", (one) => one.answers && count(one.prepared), "figure"]));

export async function overview(query) {
  const totals = Promise.all([trafficFor(query), get("/v1/overview/rules", { state: "active", limit: ROWS })]);
  totals.catch(() => {}); // They need every cell, and the status does not.
  const status = await get("/v1/status");
  if (status.cells.some((one) => !one.answers)) {
    return { title: "Overview", command: "kestrel status", body: [problems(status.problems), cellsCard(status)] };
  }
  const [traffic, busy] = await totals;
  const body = [
    problems(status.problems),
    figures(status, traffic),
    columns(
      card("Rules in progress", [progressKeys(), link("all", "rules")], ruleTable(busy.rules, NONE_ACTIVE, true)),
      throughputCard("", query, traffic)),
    columns(
      linksCard("", query, traffic),
      card("Stores", link(`all ${count(status.stores.length)}`, "stores"), storeTable(byNeed(status.stores).slice(0, ROWS + 1), true))),
    status.cells.length > 0 && cellsCard(status),
  ];
  return { title: "Overview", command: "kestrel status", body };
}
