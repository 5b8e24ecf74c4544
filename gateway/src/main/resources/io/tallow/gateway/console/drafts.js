// The editor's tabs. They outlast a reload, but not the session.

import { button, byId, element, once, render } from "./dom.js";
import { onSessionEnd } from "./session.js";

const KEY = "tallow-drafts";
const LABEL_LENGTH = 24;
const blank = () => ({ texts: [""], current: 0 });

let drafts = JSON.parse(sessionStorage.getItem(KEY)) ?? blank();

/** What the editor keeps for each tab, in the order of the texts. */
let states = drafts.texts.map(() => ({}));
let turned = () => {};

export const currentTab = () => states[drafts.current];

export function onTurn(listener) {
  turned = listener;
}

/** Opens a text in a tab of its own, unless one has it already or is empty. */
export function openDraft(text) {
  const { texts } = drafts;
  const place = [texts.indexOf(text), texts.indexOf(""), texts.length].find((index) => index >= 0);
  texts[place] = text;
  turnTo(place);
}

function turnTo(index) {
  drafts.current = index;
  states[index] = states[index] ?? {};
  byId("statement").value = drafts.texts[index];
  showTabs();
  turned();
}

function close() {
  states.splice(drafts.current, 1)[0].running?.abort();
  drafts.texts.splice(drafts.current, 1);
  turnTo(Math.max(drafts.current - 1, 0));
}

const labelOf = (text) => (text.length > LABEL_LENGTH ? `${text.slice(0, LABEL_LENGTH)}…` : text || "Empty");

function showTabs() {
  const tabs = drafts.texts.map((text, index) => element("button",
    { type: "button", className: "tab", ariaPressed: String(index === drafts.current), onclick: () => turnTo(index) },
    `${index + 1}. ${labelOf(text.trim())}`));
  render(byId("drafts"), tabs, button("New tab", () => openDraft("")), tabs.length > 1 && button("Close tab", once(close)));
  try {
    sessionStorage.setItem(KEY, JSON.stringify(drafts));
  } catch {
    // Drafts past the browser's quota last only until a reload.
    sessionStorage.removeItem(KEY);
  }
}

byId("statement").addEventListener("input", () => {
  drafts.texts[drafts.current] = byId("statement").value;
  showTabs();
});

onSessionEnd(() => {
  drafts = blank();
  states = [];
  turnTo(0);
});

turnTo(drafts.current);
