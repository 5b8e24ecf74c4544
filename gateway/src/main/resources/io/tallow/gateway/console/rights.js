// What the token may read. The gateway leaves the rest out of its lists, which then look empty.

import { get } from "./api.js";
import { onSessionEnd } from "./session.js";

let reads = null;

onSessionEnd(() => {
  reads = null;
});

/** Refuses a token that may only write. */
export async function requireReader(signal) {
  if (reads === null) {
    const catalog = await get("admin/catalog", {}, signal);
    signal.throwIfAborted();
    reads = catalog.reads ?? null;
    document.body.classList.toggle("tenant", !readsCluster());
  }
  if (reads === "nothing") {
    throw Object.assign(new Error("this token may only write, so it sees nothing of the cluster"), { status: 403 });
  }
}

export const readsCluster = () => reads === "all" || reads === null;
