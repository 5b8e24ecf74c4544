// Calls the gateway that served the page.

const TOKEN_KEY = "tallow-token";

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Keeps as digits the integers that a JavaScript number would round. */
function exactly(key, value, context) {
  const rounded = typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source);
  return rounded ? context.source : value;
}

/** Throws an error with the reply's `status` if the gateway refuses. */
export async function call(method, path, parameters = {}, body = undefined) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : {};
  const reply = await fetch(`${path}?${new URLSearchParams(parameters)}`, { method, headers, body });
  const content = JSON.parse(await reply.text(), exactly);
  if (!reply.ok) throw Object.assign(new Error(content.error), { status: reply.status });
  return content;
}

export const sql = (statement, db = "") => call("POST", "sql", { db }, statement);

/** Gives a query's rows as objects, by column name. */
export async function records(statement) {
  const { columns, rows } = await sql(statement);
  return rows.map((row) => Object.fromEntries(columns.map((column, i) => [column.name, row[i]])));
}
