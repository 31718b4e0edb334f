/** Returns the element with id, which the page must contain. @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Creates an element. Strings in children become text nodes, never markup.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} label
 * @param {() => unknown} onClick
 */
export function createButton(label, onClick) {
  return Object.assign(createElement("button", "", label), { onclick: onClick });
}

/** @param {Record<string, string>} textById */
export function setTexts(textById) {
  for (const [id, text] of Object.entries(textById)) getElement(id).textContent = text;
}

/** Returns a link to the player. @param {import("./types.js").TitleSummary} title */
export function createTitleLink({ id, name }) {
  return Object.assign(createElement("a", "", name), { href: `./?${new URLSearchParams({ title: id })}`, title: name });
}
