// Builds elements. Strings always become text nodes, so nothing that a user typed is ever read as markup.

function filled(element, properties, children) {
  for (const [key, value] of Object.entries(properties)) {
    if (value === undefined || value === null || value === false) continue;
    if (key.startsWith("on")) element.addEventListener(key.slice(2), value);
    else if (key === "style") for (const entry of Object.entries(value)) element.style.setProperty(...entry);
    else element.setAttribute(key, value === true ? "" : value);
  }
  element.append(...present(children));
  return element;
}

export const present = (children) => [children].flat(Infinity).filter((child) => child || child === 0);

// h("td.figure", {title: "..."}, children...). The properties may be left out.
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const properties = rest[0]?.constructor === Object ? rest.shift() : {};
  const element = filled(document.createElement(tag || "div"), properties, rest);
  element.classList.add(...classes.filter(Boolean));
  return element;
}

export const svg = (tag, properties, ...children) =>
  filled(document.createElementNS("http://www.w3.org/2000/svg", tag), properties, children);

export function queryString(values) {
  const given = Object.entries(values).filter(([, value]) => value !== undefined && value !== null && value !== "");
  return given.length ? `?${new URLSearchParams(given)}` : "";
}

export const address = (view, values = {}) => `#/${view}${queryString(values)}`;

// Going where one is already asks afresh.
export function go(view, values) {
  const before = location.hash;
  location.hash = address(view, values);
  if (location.hash === before) dispatchEvent(new HashChangeEvent("hashchange"));
}
