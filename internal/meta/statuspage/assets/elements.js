// Formats values and builds elements. Text from the cluster is only ever inserted as text nodes.

/** @typedef {Node | string} Content */

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(values: (number | string)[]) => number} */
export const sumValues = (values) => values.map(Number).reduce((total, value) => total + value, 0);

/**
 * A node of an older release lacks some fields.
 * @type {(value: number | string) => boolean}
 */
const isMissing = (value) => Number.isNaN(Number(value));

/** @type {(value: number | string) => string} */
export const formatCount = (value) => (isMissing(value) ? "?" : Math.round(Number(value)).toLocaleString("en-US"));

/** @type {(value: number | string) => string} */
export function formatBytes(value) {
  if (isMissing(value)) return "?";
  const exponent = Math.floor(Math.log2(Math.max(Number(value), 1)) / 10);
  return `${(Number(value) / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

/** @type {(tag: string, className: string, ...children: Content[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Replaces only the children that differ. A screen reader would otherwise repeat them, and a text selection would be lost.
 * @type {(id: string, children: Element[]) => void}
 */
export function updateChildren(id, children) {
  const parent = getElement(id);
  const current = [...parent.children];
  children.forEach((child, index) => {
    if (index >= current.length) parent.append(child);
    else if (!child.isEqualNode(current[index])) current[index].replaceWith(child);
  });
  for (const child of current.slice(children.length)) child.remove();
}

/** @type {(id: string, text: string) => void} */
export const updateText = (id, text) => updateChildren(id, [createElement("span", "", text)]);

/** @type {(label: string, value: string, detail: Content) => HTMLElement} */
export function createTile(label, value, detail) {
  return createElement("div", "tile", createElement("span", "", label), createElement("strong", "", value), createElement("span", "", detail));
}

/** @type {(tag: "th" | "td", cells: Content[]) => HTMLElement} */
export const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));

/** @type {(id: string, headings: string[], rows: Content[][]) => void} */
export function fillTable(id, headings, rows) {
  updateChildren(id, [createRow("th", rows.length ? headings : ["None"]), ...rows.map((row) => createRow("td", row))]);
}
