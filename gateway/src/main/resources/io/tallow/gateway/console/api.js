// Calls the gateway that served the page.

import { currentToken, sessionSignal, startSession } from "./session.js";

/** Keeps as digits the integers that a JavaScript number would round. */
function exactly(key, value, context) {
  const rounded = typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source);
  return rounded ? context.source : value;
}

/** Whether a call failed because its session ended. Nothing of it may then be shown. */
export const isOutlived = (error) => error.name === "AbortError";

/** Throws an error with the reply's `status` if the gateway refuses. A refused token ends the session. */
export async function call(method, path, parameters = {}, body = undefined) {
  const headers = currentToken() === null ? {} : { Authorization: `Bearer ${currentToken()}` };
  const signal = sessionSignal();
  const reply = await fetch(`${path}?${new URLSearchParams(parameters)}`, { method, headers, body, signal });
  const content = JSON.parse(await reply.text(), exactly);
  if (reply.status === 401 && !signal.aborted) startSession(null, currentToken() === null ? "" : content.error);
  signal.throwIfAborted();
  if (!reply.ok) throw Object.assign(new Error(content.error), { status: reply.status });
  return content;
}

export const sql = (statement, db = "") => call("POST", "sql", { db }, statement);

/** Gives a query's rows as objects, by column name. */
export async function records(statement) {
  const { columns, rows } = await sql(statement);
  return rows.map((row) => Object.fromEntries(columns.map((column, i) => [column.name, row[i]])));
}
