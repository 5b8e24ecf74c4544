// The editor's tabs. They outlast a reload, but not the session.

import { button, byId, element, once, render } from "./dom.js";
import { onSessionEnd } from "./session.js";

const KEY = "tallow-drafts";
const LABEL_LENGTH = 24;
const blank = () => ({ texts: [""], current: 0 });

let drafts = JSON.parse(sessionStorage.getItem(KEY)) ?? blank();

/**
 * What the editor keeps for each tab, in the order of the texts: what it last `ran`, `running` to cancel that with, and
 * whether it is a change that is `unsettled`. Only such a change outlasts a reload.
 */
let states = drafts.texts.map((_, index) => drafts.unsettled?.[index] ?? {});
let turned = () => {};

export const currentTab = () => states[drafts.current];

export const runningCount = () => states.filter((tab) => tab.running).length;

export function onTurn(listener) {
  turned = listener;
}

/** Opens a text in a tab of its own, unless one has it already or is unused. */
export function openDraft(text, database) {
  const { texts } = drafts;
  const isUnused = (index) => texts[index] === "" && !states[index].running && !states[index].unsettled;
  const isSame = (each, index) => each === text && (states[index].ran?.database ?? database) === database;
  const place = [text === "" ? -1 : texts.findIndex(isSame), texts.findIndex((_, index) => isUnused(index)), texts.length]
    .find((index) => index >= 0);
  texts[place] = text;
  turnTo(place);
}

/** Moves the editor's text to a new tab, and gives the present one back the statement that runs in it. */
export function branchOff() {
  drafts.texts.push(drafts.texts[drafts.current]);
  drafts.texts[drafts.current] = currentTab().ran.text;
  turnTo(drafts.texts.length - 1);
}

const isChanging = (tab) => tab.running && tab.unsettled;

/** Asks the user, if one of these tabs is making a change. */
export const mayAbandon = (tabs = states) => !tabs.some(isChanging)
  || confirm("A change is still running. It may stop half-way, and what it has stored will stay. Leave it?");

window.addEventListener("beforeunload", (event) => states.some(isChanging) && event.preventDefault());

function turnTo(index) {
  drafts.current = index;
  states[index] = states[index] ?? {};
  byId("statement").value = drafts.texts[index];
  showTabs();
  turned();
}

function close() {
  if (!mayAbandon([currentTab()])) return;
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
  saveDrafts();
}

export function saveDrafts() {
  drafts.unsettled = states.map(({ ran, unsettled }) => (unsettled ? { ran, unsettled } : null));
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
