/** DOM helpers. Data is only ever assigned as text, never as markup. */

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`element id=${id} is not a ${type.name}`);
  return element;
}

/**
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  getElement(id, HTMLElement).textContent = text;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  if (error instanceof DOMException && error.name === "TimeoutError")
    return "the gateway has not answered in time; it is unresponsive, or cannot reach a majority of the sequencers";
  return error instanceof Error ? error.message : String(error);
}
