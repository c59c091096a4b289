/**
 * The refusals and notices since this tab first opened the control room. At peak a sample spans 3 s
 * of events, so the tab fetches those between samples, and keeps the rare ones through a reload.
 */

import { fetchJson } from "./api.js";

const STORAGE_KEY = "event-history";
const MAX_RETAINED_EVENT_COUNT = 1000;
const MAX_GAP_FETCH_MILLIS = 1000;

/**
 * @typedef {object} EventHistory
 * @property {Outcome[]} refusals newest first
 * @property {Notice[]} notices newest first
 * @property {{afterIndex: number, beforeIndex: number}[]} gaps events that are still to be fetched
 * @property {number} [lastIndex] of the last sample
 * @property {number} [startMillis] events before this time may be missing
 */

/** @type {EventHistory} */
let history = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null") ?? {
  refusals: [],
  notices: [],
  gaps: [],
};

addEventListener("pagehide", () => sessionStorage.setItem(STORAGE_KEY, JSON.stringify(history)));

export function hasEventGaps() {
  return history.gaps.length > 0;
}

/**
 * Adds a sample, and the events before it. Those that take too long follow with later calls.
 * @param {ClusterStatus} sample
 * @param {number} journalMillis
 * @param {AbortSignal} signal
 */
export async function updateEventHistory(sample, journalMillis, signal) {
  const range = sample.event_range;
  const gaps = [...history.gaps];
  if (range && history.lastIndex !== undefined && history.lastIndex < range[0]) {
    gaps.push({ afterIndex: history.lastIndex, beforeIndex: range[0] });
  }
  let startMillis = history.startMillis ?? journalMillis;
  const outcomes = sample.outcomes.concat(sample.id_conflicts);
  const notices = [...sample.notices];
  const deadlineMillis = performance.now() + MAX_GAP_FETCH_MILLIS;
  while (gaps.length > 0 && performance.now() < deadlineMillis) {
    const [{ afterIndex, beforeIndex }] = gaps.splice(-1);
    /** @type {EventPage} */
    const page = await fetchJson(`/events?after=${afterIndex}`, signal);
    if (afterIndex < (page.expired_index ?? 0)) {
      startMillis = journalMillis;
    }
    outcomes.push(...page.outcomes.filter(({ index }) => index < beforeIndex));
    notices.push(...page.notices.filter(({ index }) => index < beforeIndex));
    const pageEndIndex = page.event_range?.[1] ?? 0;
    if (pageEndIndex > afterIndex && pageEndIndex < beforeIndex) {
      gaps.push({ afterIndex: pageEndIndex, beforeIndex });
    }
  }
  history = {
    refusals: retainEvents(
      history.refusals,
      outcomes.filter(({ outcome }) => outcome === "refused"),
    ),
    notices: retainEvents(history.notices, notices),
    gaps,
    lastIndex: range?.[1] ?? history.lastIndex,
    startMillis,
  };
  return history;
}

/**
 * A restore reuses lost indexes, so journal time orders them first.
 * @template {{index: number, time: string, conflict_digest?: string}} FeedEvent
 * @param {FeedEvent[]} retainedEvents newest first
 * @param {FeedEvent[]} sampledEvents in any order
 */
export function retainEvents(retainedEvents, sampledEvents) {
  const eventsByKey = new Map(
    sampledEvents
      .concat(retainedEvents)
      .map((event) => [`${event.index} ${event.conflict_digest ?? event.time}`, event]),
  );
  return [...eventsByKey.values()]
    .toSorted(
      (first, second) =>
        Date.parse(second.time) - Date.parse(first.time) || second.index - first.index,
    )
    .slice(0, MAX_RETAINED_EVENT_COUNT);
}
