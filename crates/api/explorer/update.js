// Updates the document in place, so that a refresh keeps focus, selection, scrolling and clicks.

/** Rows stay still for this long after the pointer moves over a link in a table. */
const HOVER_PAUSE_MS = 1500;
/** The longest pause for a pressed pointer, in case its release is never reported. */
const PRESS_PAUSE_MS = 5000;
/** A touch screen can report the click this long after the release. */
const RELEASE_PAUSE_MS = 350;

let pauseEndMs = 0;

/** Pauses refreshes while they could move the target of a click. */
export function trackPointer() {
  /** @param {number} durationMs */
  const pauseRefresh = (durationMs) => (pauseEndMs = performance.now() + durationMs);
  addEventListener("pointerdown", () => pauseRefresh(PRESS_PAUSE_MS));
  addEventListener("pointerup", () => pauseRefresh(RELEASE_PAUSE_MS));
  addEventListener("pointercancel", () => pauseRefresh(0));
  addEventListener("pointermove", ({ buttons, target }) => {
    if (buttons === 0 && target instanceof Element && target.closest("td a")) {
      pauseRefresh(HOVER_PAUSE_MS);
    }
  });
}

export function isRefreshPaused() {
  return performance.now() < pauseEndMs;
}

/**
 * Makes the children of `parent` equal to `children`, and reuses each existing node with the same
 * key. A row or panel that `children` lacks stays, marked as outdated, while it has the focus.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const unusedNodes = Map.groupBy(parent.childNodes, getKey);
  const matches = children.map((child) => unusedNodes.get(getKey(child))?.shift());
  for (const node of [...unusedNodes.values()].flat()) {
    const hasFocus = node.contains(document.activeElement);
    if (hasFocus && node instanceof Element && node.matches("tr, section")) {
      node.setAttribute("data-outdated", "");
    } else {
      node.remove();
    }
  }
  /** @type {Node | null} */
  let previous = null;
  for (const [index, child] of children.entries()) {
    const node = matches[index] ?? child;
    // Moving a node takes its focus, so one that is already in order stays where it is.
    const isOutOfOrder =
      (previous?.compareDocumentPosition(node) ?? 0) & Node.DOCUMENT_POSITION_PRECEDING;
    if (node === child || isOutOfOrder) {
      parent.insertBefore(node, previous ? previous.nextSibling : parent.firstChild);
    }
    updateNode(node, child);
    previous = node;
  }
}

/** @param {Node} node */
function getKey(node) {
  return node instanceof Element
    ? `${node.nodeName} ${node.getAttribute("data-key") ?? node.classList[0]}`
    : node.nodeName;
}

/**
 * @param {Node} node
 * @param {Node} template has the same key as `node`
 */
function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (!(node instanceof Element && template instanceof Element)) {
    node.nodeValue = template.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  updateChildren(node, [...template.childNodes]);
}
