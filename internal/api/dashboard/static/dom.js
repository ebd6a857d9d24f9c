// Elements. Every string becomes a text node, so nothing from the cluster or the URL is parsed as markup.

/** @typedef {Node | string} Content */

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/**
 * @template {HTMLElement} [Type=HTMLElement]
 * @param {string} id @param {new () => Type} [type] @returns {Type}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof (type ?? HTMLElement))) throw new Error(`The page has no element id=${id} of that type.`);
  return /** @type {Type} */ (element);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {string} className @param {Content[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} url @param {Content} content */
export function createLink(url, content) {
  const link = createElement("a", "", content);
  link.href = url;
  return link;
}

/**
 * Replaces the children of an element unless they are equal, which keeps the focus and the selection.
 * @param {string} id @param {Node[]} children
 */
export function updateContent(id, ...children) {
  const element = getElement(id);
  const current = element.childNodes;
  if (current.length !== children.length || children.some((child, index) => !child.isEqualNode(current[index]))) {
    element.replaceChildren(...children);
  }
}

/** @param {[string, Content][]} facts */
export function createFacts(facts) {
  const children = facts.flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]);
  return createElement("dl", "facts", ...children);
}

/** @param {Content} label @param {string} value @param {number} fraction @param {string} colorClass */
export function createMeter(label, value, fraction, colorClass) {
  const fill = createElement("div", colorClass);
  fill.style.width = fraction > 0 ? `max(2px, ${Math.min(100, 100 * fraction)}%)` : "0";
  const row = createElement("div", "row", createElement("span", "", label), createElement("span", "muted", value));
  return createElement("div", "", row, createElement("div", "meter", fill));
}

/** @param {number[]} values Oldest first; the axis starts at zero, and NaN is drawn as zero. */
export function createSparkline(values) {
  const maxValue = Math.max(...values.map((value) => value || 0), Number.MIN_VALUE);
  const points = values.map((value, index) => `${index},${1 - (value || 0) / maxValue}`).join(" ");
  const lastIndex = Math.max(values.length - 1, 1);
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("class", "sparkline");
  chart.setAttribute("viewBox", `0 0 ${lastIndex} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.setAttribute("aria-hidden", "true");
  if (values.length > 1) {
    chart.appendChild(document.createElementNS(SVG_NAMESPACE, "polygon")).setAttribute("points", `0,1 ${points} ${lastIndex},1`);
    chart.appendChild(document.createElementNS(SVG_NAMESPACE, "polyline")).setAttribute("points", points);
  }
  return chart;
}
