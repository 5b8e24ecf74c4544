// Links that hold a statement, its database and how often it runs again.
//
// All of that is in the fragment, which no server sees. The token is never part of it.

const START = "#sql?";

export function linkTo({ statement, database, seconds }) {
  const parts = new URLSearchParams({ db: database, q: statement, ...(seconds > 0 && { refresh: seconds }) });
  return new URL(START + parts, location.href).href;
}

/** What the page's address holds, or null. */
export function linked() {
  const parts = new URLSearchParams(location.hash.startsWith(START) ? location.hash.slice(START.length) : "");
  return parts.has("q")
    ? { statement: parts.get("q"), database: parts.get("db") ?? "", seconds: Number(parts.get("refresh")) } : null;
}
