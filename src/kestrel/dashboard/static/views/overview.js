import { get } from "../api.js";
import { brief, count, duration, percent, plural, size } from "../format.js";
import { card, columns, link, tiles } from "../parts.js";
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

export async function overview(query) {
  const [status, traffic, busy] = await Promise.all([
    get("/v1/status"), trafficFor(query),
    get("/v1/overview/rules", { state: "active", limit: ROWS }),
  ]);
  const body = [
    problems(status.problems),
    figures(status, traffic),
    columns(
      card("Rules in progress", [progressKeys(), link("all", "rules")], ruleTable(busy.rules, NONE_ACTIVE, true)),
      throughputCard("", query, traffic)),
    columns(
      linksCard("", query, traffic),
      card("Stores", link(`all ${count(status.stores.length)}`, "stores"), storeTable(byNeed(status.stores).slice(0, ROWS + 1), true))),
  ];
  return { title: "Overview", command: "kestrel status", body };
}
