// Builds and updates the document. Strings become text nodes, never markup.

/** @typedef {Node | string | number} Content */
/** @typedef {{start: string, end: string}} KeyRange The keys are quoted; end is "max" without an upper bound. */

/** @type {(tag: string, properties: object, ...children: Content[]) => HTMLElement} */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Content[]) => SVGElement} */
export function createSVGElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/**
 * The attribute dir isolates the key, so a right-to-left one cannot reorder its neighbors.
 * @type {(key: string) => HTMLElement}
 */
export const createKey = (key) => createElement("code", { dir: "ltr" }, key);
/** @type {(range: KeyRange) => HTMLElement} */
export const createRange = (range) => createElement("span", {}, "[", createKey(range.start), ", ", createKey(range.end), ")");
/** @type {(text: string) => HTMLElement} */
export const createProblem = (text) => createElement("span", { className: "problem" }, text);

/**
 * A column is its heading, the function from a row to a cell, and an optional class name.
 * @type {<Row>(rows: Row[] | null, emptyText: string, columns: [string, (row: Row) => Content, string?][]) => HTMLElement}
 */
export function createTable(rows, emptyText, columns) {
  if (!rows?.length) {
    return createElement("p", { className: "muted" }, emptyText);
  }
  const createRow = (tag, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getContent(column))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", ([heading]) => heading)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", ([, getCell]) => getCell(row)))));
}

/**
 * Changes only what differs, so that the selection, the focus, scroll positions and tooltips survive a refresh.
 * @type {(id: string, children: Content[]) => void}
 */
export function setContent(id, children) {
  const expected = document.createDocumentFragment();
  children.forEach((child) => expected.append(child));
  patchChildren(document.getElementById(id), expected);
}

/** @type {(target: Node, expected: Node) => void} */
function patchChildren(target, expected) {
  const [currentNodes, nextNodes] = [[...target.childNodes], [...expected.childNodes]];
  currentNodes.slice(nextNodes.length).forEach((node) => node.remove());
  nextNodes.forEach((next, index) => {
    const current = currentNodes[index];
    if (!current) {
      target.appendChild(next);
    } else if (current.nodeName !== next.nodeName || (next instanceof Text && current.data !== next.data)) {
      current.replaceWith(next);
    } else if (!current.isEqualNode(next)) {
      current.getAttributeNames().filter((name) => !next.hasAttribute(name)).forEach((name) => current.removeAttribute(name));
      next.getAttributeNames().forEach((name) => current.setAttribute(name, next.getAttribute(name)));
      patchChildren(current, next);
    }
  });
}
