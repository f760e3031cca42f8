// Figures over time, as stacked columns.

import { h, svg } from "./dom.js";
import { brief, count, size } from "./format.js";

const HEIGHT = 100;
const FEWEST_DAYS = 7;
const clock = (at) => new Date(at).toLocaleTimeString("en-GB", { timeZone: "UTC" });

// The smallest of 1, 2, 4, 6, 8 times a power of ten that is at least `value`, so that half of it is round too.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}

// What arrived, with what failed on top. `points` are evenly spaced, `step` seconds apart. `measure` is "files" or "bytes".
export function throughput(points, step, measure) {
  const good = (point) => point[measure] / step;
  const bad = (point) => (measure === "files" ? point.failed / step : 0);
  const top = roundUp(Math.max(...points.map((point) => good(point) + bad(point))) || 1);
  const label = (rate) => `${measure === "files" ? brief(rate) : size(rate)}/s`;
  const columns = points.map((point, index) => {
    const [low, high] = [good(point), bad(point)].map((rate) => (HEIGHT * rate) / top);
    const bar = (kind, y, height) => svg("rect", { class: kind, x: index + 0.1, width: 0.8, y, height });
    const tip = `${clock(point.at)} UTC: ${count(point.files)} copied (${size(point.bytes)}), ${count(point.failed)} failed`;
    return svg("g", {}, svg("title", {}, tip), bar("hover", 0, HEIGHT), bar("copied", HEIGHT - low, low),
      bar("failed", HEIGHT - low - high, high));
  });
  const ticks = [0, 0.25, 0.5, 0.75, 1].map((share) => points[Math.round(share * (points.length - 1))]);
  return h(".chart",
    h(".scale", [top, top / 2, 0].map((rate) => h("span", rate ? label(rate) : "0"))),
    svg("svg", { viewBox: `0 0 ${points.length} ${HEIGHT}`, preserveAspectRatio: "none", role: "img",
      "aria-label": `${measure} copied each second` }, columns),
    h(".times", ticks.map((point) => h("span", clock(point.at).slice(0, 5)))));
}

// Each layer is {name, tone, values}, with a value for each day. The first lies at the bottom.
export function byDay(days, layers, measure) {
  const [label, exact] = measure === "bytes" ? [size, size] : [brief, count];
  const totals = days.map((_, day) => layers.reduce((total, layer) => total + layer.values[day], 0));
  const top = roundUp(Math.max(...totals, 2));
  const blank = Math.max(0, FEWEST_DAYS - days.length); // Or a first day would fill the whole width.
  const columns = days.map((date, day) => {
    const bar = (kind, y, height) => svg("rect", { class: kind, x: blank + day + 0.1, width: 0.8, y, height });
    const shown = layers.filter((layer) => layer.values[day] > 0);
    const tip = [`${date}: ${exact(totals[day])}`, ...shown.map((layer) => `${layer.name}: ${exact(layer.values[day])}`)];
    let y = HEIGHT;
    return svg("g", {}, svg("title", {}, tip.join("\n")), bar("hover", 0, HEIGHT), shown.map((layer) => {
      const height = (HEIGHT * layer.values[day]) / top;
      return bar(`layer ${layer.tone}`, (y -= height), height);
    }));
  });
  const every = Math.ceil(days.length / FEWEST_DAYS);
  const tick = (date, day) => day % every === Math.floor(every / 2) &&
    new Date(date).toLocaleDateString("en-GB", { timeZone: "UTC", day: "numeric", month: "short" });
  return h(".chart",
    h(".scale", [top, top / 2, 0].map((value) => h("span", value ? label(value) : "0"))),
    svg("svg", { viewBox: `0 0 ${blank + days.length} ${HEIGHT}`, preserveAspectRatio: "none", role: "img",
      "aria-label": `${measure} on each day` }, columns),
    h(".times.days", [...Array(blank), ...days.map(tick)].map((text) => h("span", text))));
}
