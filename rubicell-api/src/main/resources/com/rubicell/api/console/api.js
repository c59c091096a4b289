/** Requests to the api node that served the page. */

const POLL_TIMEOUT_MILLIS = 5000;

/** An RFC 9457 problem. */
export class ApiError extends Error {
  /** @param {{reason: string, detail: string, final?: boolean}} problem */
  constructor(problem) {
    super(problem.detail);
    this.isFinalRefusal = problem.final === true;
  }
}

/**
 * Resolves to a successful response. The end of the session also raises `loginrequired` on window.
 * @param {string} path
 * @param {RequestInit} options
 */
export async function sendRequest(path, options = {}) {
  const headers = { "x-rubicell-console": "1", ...options.headers };
  const response = await fetch(path, { ...options, headers });
  if (response.ok) {
    return response;
  }
  const problem = await response.json();
  if (problem.reason === "login_required") {
    dispatchEvent(new ErrorEvent("loginrequired", { message: problem.detail }));
  }
  throw new ApiError(problem);
}

/** @param {string} path @param {AbortSignal} [signal] */
export async function fetchJson(path, signal) {
  return (await sendRequest(path, { signal })).json();
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Repeats a task, one run at a time. A run that exceeds the timeout fails. */
export class Poller {
  #controller = new AbortController();

  /**
   * @param {number} intervalMillis
   * @param {(signal: AbortSignal) => Promise<void>} task
   * @param {(message: string) => void} errorHandler
   */
  constructor(intervalMillis, task, errorHandler) {
    this.intervalMillis = intervalMillis;
    this.task = task;
    this.errorHandler = errorHandler;
  }

  /** Cancels the current run, so that its outdated result is not shown, and starts another. */
  async restartPolling() {
    this.stopPolling();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    while (!signal.aborted) {
      try {
        await this.task(AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MILLIS)]));
      } catch (error) {
        if (!signal.aborted) {
          this.errorHandler(describeError(error));
        }
      }
      await new Promise((resolve) => setTimeout(resolve, this.intervalMillis));
    }
  }

  stopPolling() {
    this.#controller.abort();
  }
}
