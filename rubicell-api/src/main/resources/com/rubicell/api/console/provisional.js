/** Finds the amounts that rest on a provisional system price. Only a statement itself says so. */

import { fetchJson } from "./api.js";

/** Bounds the downloads of one refresh. Later refreshes check the remaining statements. */
const TIMEOUT_MILLIS = 2000;

/** @type {Map<string, boolean>} */
const isProvisionalByDigest = new Map();

/** Returns undefined while it is not known. @param {StatementSummary} summary */
export function isProvisional(summary) {
  return isProvisionalByDigest.get(summary.sha256);
}

/** @param {StatementSummary[]} summaries @param {AbortSignal} signal */
export async function loadProvisionalStates(summaries, signal) {
  const unknown = summaries.filter(
    (summary) => !summary.superseded && isProvisional(summary) === undefined,
  );
  if (unknown.length === 0) {
    return;
  }
  const timedSignal = AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MILLIS)]);
  try {
    /** @type {{rulesets: {effective_period: number, ruleset: {algorithm: string}}[]}} */
    const { rulesets } = await fetchJson("/v1/rulesets", timedSignal);
    rulesets.sort((left, right) => left.effective_period - right.effective_period);
    for (const { period, revision, sha256 } of unknown) {
      const entry = rulesets.findLast((candidate) => candidate.effective_period <= period);
      /** @type {Statement | undefined} */
      const statement = entry?.ruleset.algorithm.startsWith("pay-as-instructed")
        ? undefined
        : await fetchJson(`/v1/statements/${period}/${revision}`, timedSignal);
      isProvisionalByDigest.set(sha256, statement?.system_price?.provisional ?? false);
    }
  } catch {
    // The amounts are still shown, and the total names the periods that are not checked.
    signal.throwIfAborted();
  }
}
