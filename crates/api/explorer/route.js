// The URL fragment `#/VIEW/IDENTIFIER?LIST=CURSORS`, which holds all navigation state.

export function parseRoute() {
  const [path, query] = location.hash.slice("#/".length).split("?");
  const [view, ...identifiers] = path.split("/");
  return { path, view, identifiers, parameters: new URLSearchParams(query) };
}

/**
 * Returns whether `text` is a whole number that JavaScript represents exactly.
 * @param {string} text
 */
export function isIdentifier(text) {
  return /^\d{1,15}$/.test(text);
}

/**
 * Removes separators only between groups of three digits, so that "1,5" stays invalid.
 * @param {string} input
 */
export function normalizeIdentifier(input) {
  const text = input.trim();
  const isGrouped = /^[1-9]\d{0,2}([,\s])\d{3}(\1\d{3})*$/.test(text);
  return isGrouped ? text.replace(/\D/g, "") : text;
}

/**
 * @param {string} view
 * @param {string} searchText
 */
export function buildSearchFragment(view, searchText) {
  return `#/${view}/${encodeURIComponent(normalizeIdentifier(searchText))}`;
}
