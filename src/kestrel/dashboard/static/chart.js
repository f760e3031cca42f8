// Copies over time, as columns: what arrived, with what failed stacked on top.

import { h, svg } from "./dom.js";
import { brief, count, size } from "./format.js";

const HEIGHT = 100;
const clock = (at) => new Date(at).toLocaleTimeString("en-GB", { timeZone: "UTC" });

// The smallest of 1, 2, 4, 6, 8 times a power of ten that is at least `value`, so that half of it is round too.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}

// `points` are evenly spaced, `step` seconds apart. `measure` is "files" or "bytes".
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
