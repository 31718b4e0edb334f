/**
 * Makes the children of parent equal to children. Unchanged nodes stay, so a selection or a click in progress survives.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function patchChildren(parent, children) {
  for (const surplus of [...parent.childNodes].slice(children.length)) surplus.remove();
  for (const [index, next] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) parent.append(next);
    else if (current.isEqualNode(next)) continue;
    else if (current instanceof Element && next instanceof Element && current.tagName === next.tagName) patchElement(current, next);
    else current.replaceWith(next);
  }
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchElement(current, next) {
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    // The content security policy allows styles only through the CSS object model.
    if (name === "style" && current instanceof HTMLElement) current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  patchChildren(current, [...next.childNodes]);
}
