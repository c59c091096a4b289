/** Requests to the api node that served the page. */

const POLL_TIMEOUT_MILLIS = 5000;
const RECONNECT_DELAY_MILLIS = 500;
const DATA_PREFIX = "data: ";

/** The `role:name` on the page. Tabs share one cookie, so another tab's login can change it. */
let shownIdentity = "";

/** @param {string} identity empty while it is not known */
export function setShownIdentity(identity) {
  shownIdentity = identity;
}

/** The half of the session's token that, unlike the cookie, no other port of this host can get. */
const KEY_NAME = "x-rubicell-key";

/** @param {string} linkToken */
export async function logIn(linkToken) {
  const response = await sendRequest("/login", {
    method: "POST",
    headers: { "x-rubicell-login": linkToken },
  });
  localStorage.setItem(KEY_NAME, response.headers.get(KEY_NAME) ?? "");
}

/** A link cannot send a header. @param {string} path without a query */
export function createDownloadUrl(path) {
  return `${path}?${KEY_NAME}=${localStorage.getItem(KEY_NAME)}`;
}

/** An RFC 9457 problem. */
export class ApiError extends Error {
  /** @param {{reason: string, detail: string, final?: boolean}} problem */
  constructor(problem) {
    super(problem.detail);
    this.reason = problem.reason;
    this.isFinalRefusal = problem.final === true;
  }
}

/**
 * Resolves to a successful response. The end of the session also raises `loginrequired` on window.
 * @param {string} path
 * @param {RequestInit} options
 */
export async function sendRequest(path, options = {}) {
  const headers = {
    "x-rubicell-console": "1",
    "x-rubicell-identity": shownIdentity,
    [KEY_NAME]: localStorage.getItem(KEY_NAME) ?? "",
    ...options.headers,
  };
  const response = await fetch(path, { ...options, headers });
  if (response.ok) {
    return response;
  }
  const problem = await response.json();
  if (problem.reason === "login_required") {
    dispatchEvent(new ErrorEvent("loginrequired", { message: problem.detail }));
  }
  if (problem.reason === "identity_changed") {
    dispatchEvent(new Event("identitychanged"));
  }
  throw new ApiError(problem);
}

/** @param {string} path @param {AbortSignal} [signal] */
export async function fetchJson(path, signal) {
  return (await sendRequest(path, { signal })).json();
}

/** @param {unknown} error */
export function describeError(error) {
  // A request or its body fails with a TypeError if the connection does.
  if (error instanceof TypeError) {
    return "the api node cannot be reached";
  }
  if (error instanceof DOMException) {
    return "the api node does not answer";
  }
  return error instanceof Error ? error.message : String(error);
}

/** Passes the events of a stream to a task, one at a time, and reconnects when it ends. */
export class StreamFollower {
  #controller = new AbortController();

  /**
   * @param {(data: any, signal: AbortSignal) => Promise<void>} task
   * @param {(message: string) => void} errorHandler
   */
  constructor(task, errorHandler) {
    this.task = task;
    this.errorHandler = errorHandler;
  }

  /** Ends the current stream, so that its outdated events are not shown. @param {string} path */
  async followStream(path) {
    this.stopStream();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    while (!signal.aborted) {
      try {
        await this.#readStream(path, signal);
      } catch (error) {
        if (!signal.aborted) {
          this.errorHandler(describeError(error));
        }
      }
      await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MILLIS));
    }
  }

  stopStream() {
    this.#controller.abort();
  }

  /** EventSource cannot send the session's header. @param {string} path @param {AbortSignal} signal */
  async #readStream(path, signal) {
    const silence = new AbortController();
    const startTimer = () => setTimeout(() => silence.abort(), POLL_TIMEOUT_MILLIS);
    let timer = startTimer();
    try {
      const { body } = await sendRequest(path, {
        signal: AbortSignal.any([signal, silence.signal]),
      });
      const reader = /** @type {ReadableStream} */ (body)
        .pipeThrough(new TextDecoderStream())
        .getReader();
      let text = "";
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        const lines = (text + chunk.value).split("\n");
        text = lines.pop() ?? "";
        // After a slow task, only the latest event matters.
        const line = lines.findLast((each) => each.startsWith(DATA_PREFIX));
        if (line !== undefined && !signal.aborted) {
          clearTimeout(timer);
          await this.task(
            JSON.parse(line.slice(DATA_PREFIX.length)),
            AbortSignal.any([signal, AbortSignal.timeout(POLL_TIMEOUT_MILLIS)]),
          );
          timer = startTimer();
        }
      }
    } finally {
      clearTimeout(timer);
      silence.abort();
    }
  }
}

/** Repeats a task, one run at a time. A run that exceeds the timeout fails. */
export class Poller {
  #controller = new AbortController();

  /**
   * @param {number} intervalMillis
   * @param {(signal: AbortSignal) => Promise<void>} task
   * @param {(message: string) => void} errorHandler
   * @param {{timeoutMillis?: number, maxDutyCycle?: number}} options `maxDutyCycle` is the greatest
   *   share of the time that the task may run, which lengthens the interval after two slow runs
   */
  constructor(intervalMillis, task, errorHandler, options = {}) {
    this.timeoutMillis = options.timeoutMillis ?? POLL_TIMEOUT_MILLIS;
    this.maxDutyCycle = options.maxDutyCycle ?? 1;
    this.intervalMillis = intervalMillis;
    this.task = task;
    this.errorHandler = errorHandler;
  }

  /** Cancels the current run, so that its outdated result is not shown, and starts another. */
  async restartPolling() {
    this.stopPolling();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    let previousRunMillis = 0;
    while (!signal.aborted) {
      let startMillis = performance.now();
      try {
        await this.task(AbortSignal.any([signal, AbortSignal.timeout(this.timeoutMillis)]));
      } catch (error) {
        if (!signal.aborted) {
          this.errorHandler(describeError(error));
        }
        startMillis = performance.now(); // The wait for a failure is no load on the node.
      }
      const runMillis = performance.now() - startMillis;
      const idleMillis = Math.min(runMillis, previousRunMillis) * (1 / this.maxDutyCycle - 1);
      previousRunMillis = runMillis;
      await new Promise((resolve) =>
        setTimeout(resolve, Math.max(this.intervalMillis, idleMillis)),
      );
    }
  }

  stopPolling() {
    this.#controller.abort();
  }
}
