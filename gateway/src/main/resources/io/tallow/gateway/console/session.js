// What this tab knows of its user: the token and the chosen database. A change of token ends the session.

const TOKEN_KEY = "tallow-token";
const DATABASE_KEY = "tallow-database";

const listeners = [];
const choiceListeners = [];
let token = sessionStorage.getItem(TOKEN_KEY);
let requests = new AbortController();

export const currentToken = () => token;

/** Is aborted when the session ends, so that a late reply shows nothing to the next user. */
export const sessionSignal = () => requests.signal;

/** The empty string if there is none. */
export const chosenDatabase = () => sessionStorage.getItem(DATABASE_KEY) ?? "";
export const onChoice = (listener) => choiceListeners.push(listener);

export function chooseDatabase(name) {
  sessionStorage.setItem(DATABASE_KEY, name);
  choiceListeners.forEach((listener) => listener());
}

/** Whatever keeps something that the gateway said, or that the user typed, must drop it here. */
export const onSessionEnd = (listener) => listeners.push(listener);

/** Starts afresh with a token, or with null signs out. A refusal's message says why. */
export function startSession(newToken, refusal = null) {
  requests.abort();
  requests = new AbortController();
  token = newToken;
  sessionStorage.clear();
  if (token !== null) sessionStorage.setItem(TOKEN_KEY, token);
  listeners.forEach((listener) => listener(refusal));
}

// The Back button can bring back a page of an earlier session, as it was.
window.addEventListener("pageshow", () => {
  const stored = sessionStorage.getItem(TOKEN_KEY);
  if (stored !== token) startSession(stored);
});
