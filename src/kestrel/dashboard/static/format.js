// Figures as people read them, in the units that the command line uses.

export const count = (number) => Math.round(number).toLocaleString("en");

export const plural = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

export const brief = (number, digits = 3) =>
  number.toLocaleString("en", { notation: "compact", maximumSignificantDigits: number < 1000 ? 3 : digits });

export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
  while (Math.abs(bytes) >= 999.5 && units.length > 1) {
    bytes /= 1000;
    units.shift();
  }
  return `${Number(bytes.toPrecision(3))} ${units[0]}`;
}

export function duration(seconds) {
  for (const [unit, length] of [["d", 86400], ["h", 3600], ["min", 60]]) {
    if (seconds >= length) return `${Number((seconds / length).toFixed(seconds < 10 * length ? 1 : 0))} ${unit}`;
  }
  return `${Math.round(seconds)} s`;
}

export const secondsSince = (moment) => (Date.now() - new Date(moment)) / 1000;

export function when(moment) {
  const past = secondsSince(moment);
  return past > -1 ? `${duration(Math.max(past, 0))} ago` : `in ${duration(-past)}`;
}

export const dated = (moment) => `${when(moment)}, on ${new Date(moment).toISOString().slice(0, 16).replace("T", " at ")} UTC`;

// A rule that lives for no time is removed, which nobody who fills in a lifetime means.
export const isNoTime = (text) => /^[0.]+\s*[a-z]*$/i.test(text);

// Rounded down, so that 100% means complete.
export const percent = (part, whole) => `${whole ? Math.floor((100 * part) / whole) : 0}%`;

// A word that a shell passes on unchanged.
export const quoted = (word) => (/^[\w./:=-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);
