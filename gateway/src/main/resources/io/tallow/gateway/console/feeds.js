// Keeps panels fresh, and says so when it cannot.
//
// A feed has `panels` (ids), a `period` in milliseconds, `load(signal)` and `show(data)`. Its panels lose their colours
// unless its last load succeeded in time and the next is not overdue.

import { pause, reasonOf } from "./api.js";
import { byId, render } from "./dom.js";
import { duration } from "./format.js";
import { requireReader } from "./rights.js";
import { onSessionEnd } from "./session.js";

const OVERDUE_MILLIS = 2500;
const GIVE_UP_MILLIS = 10000;

/** By feed. */
const shownAt = new Map();
const troubles = new Map();
let current = [];
let running = new AbortController();

/** Follows these feeds, and no others. */
export function follow(feeds) {
  running.abort();
  running = new AbortController();
  for (const feed of current.filter((each) => !feeds.includes(each))) troubles.delete(feed);
  current = feeds;
  feeds.forEach((feed) => keepFresh(feed, running.signal));
  showBanner();
}

/** Loads every feed again now. */
export const refresh = () => follow(current);

async function keepFresh(feed, signal) {
  const age = performance.now() - (shownAt.get(feed) ?? -Infinity);
  if (age > feed.period + OVERDUE_MILLIS) dim(feed, true);
  // A large cluster is slower to list, and so is given longer and asked less often.
  let usualMillis = 0;
  while (!signal.aborted) {
    const started = performance.now();
    const patience = Math.max(OVERDUE_MILLIS, 2 * usualMillis, feed.patience ?? 0);
    const overdue = setTimeout(() => {
      if (!signal.aborted && !troubles.has(feed)) setTrouble(feed, "waiting for an answer");
    }, patience);
    try {
      const wanted = AbortSignal.any([signal, AbortSignal.timeout(GIVE_UP_MILLIS)]);
      await requireReader(wanted);
      const data = await feed.load(wanted);
      if (signal.aborted) return;
      feed.show(data);
      shownAt.set(feed, started);
      const took = performance.now() - started;
      usualMillis = Math.min(took, OVERDUE_MILLIS);
      // It may tell of the time before whatever held it up.
      setTrouble(feed, took > patience ? "the last answer came late" : null);
    } catch (error) {
      if (!signal.aborted) setTrouble(feed, reasonOf(error));
    } finally {
      clearTimeout(overdue);
    }
    await pause(troubles.has(feed) ? 1000 : feed.period + usualMillis);
  }
}

function setTrouble(feed, trouble) {
  if (trouble === null) troubles.delete(feed);
  else troubles.set(feed, trouble);
  dim(feed, trouble !== null);
  showBanner();
}

const dim = (feed, stale) => feed.panels.forEach((id) => byId(id).classList.toggle("stale", stale));

function showBanner() {
  byId("out-of-date").hidden = troubles.size === 0;
  const times = [...troubles.keys()].flatMap((feed) => shownAt.get(feed) ?? []);
  const seconds = Math.round((performance.now() - Math.min(...times)) / 1000);
  render(byId("out-of-date-reason"), [...new Set(troubles.values())].join("; "));
  render(byId("out-of-date-age"), times.length > 0 && `What is grey is up to ${duration(seconds * 1000)} old.`);
}

setInterval(showBanner, 1000);

onSessionEnd(() => {
  follow([]);
  shownAt.clear();
});
