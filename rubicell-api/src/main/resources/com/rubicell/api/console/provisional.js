/** Finds the amounts that rest on a provisional system price. Only a statement itself says so. */

import { fetchJson } from "./api.js";

/** Bounds the downloads of one refresh. Later refreshes check the remaining statements. */
const TIMEOUT_MILLIS = 2000;

/** @type {Map<string, boolean>} */
const isProvisionalByDigest = new Map();

/** A statement that fails or takes the whole timeout goes after the others. @type {Map<string, number>} */
const attemptCountByDigest = new Map();

/** @param {StatementSummary} summary */
function getAttemptCount(summary) {
  return attemptCountByDigest.get(summary.sha256) ?? 0;
}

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
    unknown.sort((left, right) => getAttemptCount(left) - getAttemptCount(right));
    for (const summary of unknown) {
      const { period, revision, sha256 } = summary;
      attemptCountByDigest.set(sha256, getAttemptCount(summary) + 1);
      const entry = rulesets.findLast((candidate) => candidate.effective_period <= period);
      /** @type {Statement | undefined} */
      const statement = entry?.ruleset.algorithm.startsWith("pay-as-instructed")
        ? undefined
        : await fetchJson(`/v1/statements/${period}/${revision}`, timedSignal);
      isProvisionalByDigest.set(sha256, statement?.system_price?.provisional ?? false);
      attemptCountByDigest.delete(sha256);
    }
  } catch {
    // The amounts are still shown, and the total names the periods that are not checked.
    signal.throwIfAborted();
  }
}
