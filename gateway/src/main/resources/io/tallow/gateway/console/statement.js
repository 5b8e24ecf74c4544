// Sends a user's statement, and finds out what became of it.

import { pause, send } from "./api.js";
import { hasHandedOver } from "./status.js";

/** A browser cannot hold much more. */
const MOST_CHARACTERS = 16 << 20;
const RETRY_MILLIS = 1000;
const OUTCOME_UNKNOWN = "40003";

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** A number that JavaScript would round, or spell in another way, stays text. */
const parse = (json) => JSON.parse(json.replace(STRING_OR_NUMBER,
  (token) => (token[0] === '"' || String(Number(token)) === token ? token : `"${token}"`)));

/** Whether the statement may have taken effect all the same. */
export const isInconclusive = (error) =>
  !error.isRefusal && (error.status === undefined || error.status >= 500 || error.code === OUTCOME_UNKNOWN);

/**
 * Gives the result. If it has only its first rows, `cutBy` says why, and `failed` whether that is an error.
 *
 * Only the gateway knows what a statement does, so each is first sent as a query. If the gateway answers that it is a
 * change, `onChange` is called before that is sent. A schema change is sent again under one key for as long as that
 * lasts, and `onRetry` hears why.
 */
export async function execute(statement, database, signal, { onChange, onRetry }) {
  // A change that meets the start of a hand-over may be made in part, but none that is sent after it.
  const isTooLate = hasHandedOver();
  async function post(path, more) {
    const headers = { "Tallow-Late-Error": "inline", "Tallow-Trace": "times", ...more };
    const reply = await send("POST", path, { parameters: { db: database }, headers, body: statement, signal })
      .catch((error) => {
        throw Object.assign(error, { isRefusal: isTooLate && error.message.includes("hands over to another site") });
      });
    return { ...await read(reply), asked: timesAsked(reply) };
  }
  try {
    return await post("sql/query", {});
  } catch (error) {
    const kind = error.headers?.get("Tallow-Kind");
    if (!kind) throw error;
    onChange();
    return underKey((headers) => post("sql", headers), kind === "definition", signal, onRetry);
  }
}

async function underKey(post, isRepeated, signal, onRetry) {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  // Any change needs the key: a browser silently repeats a request whose reused connection closes.
  const headers = { "Idempotency-Key": key, "Tallow-Literals": "unkeyed" };
  const [wallStart, steadyStart] = [Date.now(), performance.now()];
  for (;;) {
    try {
      return await post(headers);
    } catch (error) {
      if (signal.aborted || !isRepeated || !isInconclusive(error)) throw error;
      if (error.code === OUTCOME_UNKNOWN) throw error;
      onRetry(error);
      await pause(RETRY_MILLIS);
      // Only the wall clock runs while a machine sleeps, and only the other never goes back.
      headers["Tallow-Key-Age"] = Math.ceil(Math.max(Date.now() - wallStart, performance.now() - steadyStart));
    }
  }
}

/**
 * The times that a query asked for, in seconds, with NaN for an open end. One that speaks of the present, such as
 * `time > now() - INTERVAL '1 hour'`, ends now by the gateway's clock. Only where they `areStored` is a lack of
 * rows known to be an outage.
 */
function timesAsked(reply) {
  const [from, to, now] = (reply.headers.get("Tallow-Times") ?? ",,").split(",").map((time) => new Date(time) / 1000);
  const isRecent = reply.headers.has("Tallow-Clock");
  const endsNow = Number.isNaN(to) ? !Number.isNaN(from) && isRecent : to > now;
  return { from, to: endsNow ? now : to, isRecent, areStored: reply.headers.has("Tallow-Times") };
}

async function read(reply) {
  const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    text += piece.value;
    if (text.length > MOST_CHARACTERS) {
      await reader.cancel();
      return { ...firstRows(text), cutBy: "the result is too large for the console; save it to get all rows" };
    }
  }
  const [document, error] = text.split("\n");
  return error ? { ...firstRows(document), cutBy: parse(error).error, failed: true } : parse(document);
}

/** Parses a result that stops short, up to its last whole row. */
function firstRows(text) {
  const ROW_DEPTH = 2;
  let depth = 0;
  let end = 0;
  let inString = false;
  for (let i = 0; i < text.length; i++) {
    const character = text[i];
    if (inString) {
      if (character === "\\") i++;
      else inString = character !== '"';
    } else if (character === '"') {
      inString = true;
    } else if (character === "[" || character === "{") {
      if (++depth === ROW_DEPTH) end = i + 1;
    } else if ((character === "]" || character === "}") && --depth === ROW_DEPTH) {
      end = i + 1;
    }
  }
  return { rows: [], ...parse(`${text.slice(0, end)}]}`) };
}
