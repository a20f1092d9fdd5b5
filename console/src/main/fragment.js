/** The URL fragment, which holds the watched views and their filters, and may bring credentials. */

const FILTER_PREFIX = "filter.";

function readParameters() {
  return new URLSearchParams(location.hash.slice(1));
}

/** Returns the filter of each view, by name. */
export function readViews() {
  const parameters = readParameters();
  const names = splitNames(parameters.get("views") ?? "").map(unquoteName);
  return new Map(names.map((name) => [name, parameters.get(FILTER_PREFIX + name) ?? ""]));
}

/** @param {Map<string, string>} filtersByName */
export function writeViews(filtersByName) {
  const parameters = new URLSearchParams();
  if (filtersByName.size > 0) parameters.set("views", joinNames([...filtersByName.keys()]));
  for (const [name, filter] of filtersByName) if (filter) parameters.set(FILTER_PREFIX + name, filter);
  history.replaceState(null, "", `#${parameters.toString()}`);
}

/**
 * A feed has one filter for each view, so a second filter adds its rows to the first one's.
 * @param {Map<string, string>} filtersByName
 * @param {string} name
 * @param {string} filter
 */
export function addView(filtersByName, name, filter) {
  const earlierFilter = filtersByName.get(name);
  filtersByName.set(
    name,
    earlierFilter && filter && earlierFilter !== filter ? `(${earlierFilter}) OR (${filter})` : filter,
  );
}

/**
 * Splits a list at the commas that are not inside a quoted name.
 * @param {string} text
 */
export function splitNames(text) {
  return (text.match(/\s*"(?:[^"]|"")*"\s*(?=,|$)|[^,]+/g) ?? [])
    .map((name) => name.trim())
    .filter((name) => name !== "");
}

/**
 * Returns the value of a `views` parameter.
 * @param {string[]} names
 */
export function joinNames(names) {
  return names.map((name) => (/^\s|[,"]|\s$/.test(name) ? `"${name.replaceAll('"', '""')}"` : name)).join(",");
}

/** @param {string} name */
function unquoteName(name) {
  return /^".*"$/s.test(name) ? name.slice(1, -1).replaceAll('""', '"') : name;
}

/** Returns the fragment's credentials, if any, and removes them from the URL. */
export function takeCredentials() {
  const parameters = readParameters();
  const password = parameters.get("password");
  writeViews(readViews());
  return password === null ? undefined : { user: parameters.get("user") ?? "", password };
}
