// Elements. Every string becomes a text node, so nothing from the cluster or the URL is parsed as markup.

import { formatAge } from "./format.js";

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
 * Makes the children of an element equal to children. Existing nodes stay, and so do the focus and selected text.
 * @param {string} id @param {Node[]} children
 */
export function updateContent(id, ...children) {
  const element = getElement(id);
  const focused = document.activeElement;
  const focusedURL = focused instanceof HTMLAnchorElement && element.contains(focused) ? focused.href : undefined;
  patchChildren(element, children);
  // A list may have been reordered, so the focus follows the link's target.
  if (focusedURL) [...element.querySelectorAll("a")].find((link) => link.href === focusedURL)?.focus({ preventScroll: true });
}

/** @param {Element} parent @param {Node[]} children */
function patchChildren(parent, children) {
  const existing = [...parent.childNodes];
  for (const [index, child] of children.entries()) {
    const current = existing[index];
    if (!current) parent.append(child);
    else if (current.isEqualNode(child)) continue;
    else if (current instanceof Element && child instanceof Element && current.tagName === child.tagName) patchElement(current, child);
    else current.replaceWith(child);
  }
  for (const surplus of existing.slice(children.length)) surplus.remove();
}

/** @param {Element} current @param {Element} next */
function patchElement(current, next) {
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) === value) continue;
    // The Content-Security-Policy refuses a style attribute, but not the style property.
    if (name === "style" && current instanceof HTMLElement) current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  patchChildren(current, [...next.childNodes]);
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

/**
 * Draws values from zero to their maximum, with both axes labelled. An unknown value, NaN, leaves a gap.
 * @param {{ageSeconds: number, value: number}[]} samples Oldest first. @param {(value: number) => string} format
 */
export function createChart(samples, format) {
  const known = samples.filter(({ value }) => !Number.isNaN(value));
  const maxValue = Math.max(0, ...known.map(({ value }) => value));
  const spanSeconds = samples[0]?.ageSeconds ?? 0;
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("class", "sparkline");
  chart.setAttribute("viewBox", `0 0 ${spanSeconds || 1} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.setAttribute("aria-hidden", "true");
  const commands = samples.map(({ ageSeconds, value }, index) => {
    if (Number.isNaN(value)) return "";
    const point = `${spanSeconds - ageSeconds},${1 - value / (maxValue || 1)}`;
    return index > 0 && !Number.isNaN(samples[index - 1].value) ? `L${point}` : `M${point}h0`;
  });
  chart.appendChild(document.createElementNS(SVG_NAMESPACE, "path")).setAttribute("d", commands.join(""));
  const labels = known.length > 0 ? [`0 to ${format(maxValue)}`, `last ${formatAge(spanSeconds)}`] : ["no data"];
  return createElement(
    "div",
    "",
    chart,
    createElement("div", "row muted scale", ...labels.map((label) => createElement("span", "", label))),
  );
}
