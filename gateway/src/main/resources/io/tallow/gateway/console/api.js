// Calls the gateway that served the page.

import { currentToken, sessionSignal, startSession } from "./session.js";

/**
 * Gives a successful reply, whose body is still to be read. A refusal is an error with the reply's `status`,
 * `code` and `headers`, and a refused token ends the session.
 */
export async function send(method, path, { parameters = {}, headers = {}, body, signal }) {
  const authorization = currentToken() === null ? {} : { Authorization: `Bearer ${currentToken()}` };
  const wanted = AbortSignal.any([sessionSignal(), signal]);
  const reply = await fetch(`${path}?${new URLSearchParams(parameters)}`,
    { method, headers: { ...headers, ...authorization }, body, signal: wanted });
  if (reply.ok) return reply;
  // A proxy's refusal need not be JSON.
  const refusal = await reply.json().catch(() => null);
  const message = refusal?.error ?? `HTTP status ${reply.status}`;
  if (reply.status === 401 && !wanted.aborted) startSession(null, currentToken() === null ? "" : message);
  wanted.throwIfAborted();
  throw Object.assign(new Error(message), { status: reply.status, code: refusal?.code, headers: reply.headers });
}

/** Says why a call failed. The browser's own words, such as "Failed to fetch", help nobody. */
export function reasonOf(error) {
  if (error.status !== undefined) return error.message;
  // The request may have waited in the browser, or the gateway for others.
  return error.name === "TimeoutError" ? "no answer came in time" : "the gateway does not answer";
}

export async function get(path, parameters, signal) {
  return (await send("GET", path, { parameters, signal })).json();
}

const OWN_MARK = "/* console */ ";

/** Whether this is a statement by which a console, in any browser, watches the cluster. */
export const isOwnStatement = (statement) => Boolean(statement?.startsWith(OWN_MARK));

/** Gives a query's rows as objects, by column name. */
export async function records(statement, signal) {
  const { columns, rows } = await (await send("POST", "sql", { body: OWN_MARK + statement, signal })).json();
  return rows.map((row) => Object.fromEntries(columns.map((column, i) => [column.name, row[i]])));
}

export const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
