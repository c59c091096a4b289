import { ApiError, Poller, describeError, fetchJson, sendRequest } from "./api.js";
import { CeaseProgress } from "./cease-progress.js";
import { createElement, createSpan, getElement } from "./dom.js";

const CLIENT_ID = `console-${crypto.randomUUID()}`;
let nextSequence = 0;

const TIMEOUT_MILLIS = 10_000;

const EXPLANATION =
  "The batteries stop, and return to serving their homes. Every instruction and booking here ends, and none resumes. " +
  "It is journaled with your name. A later instruction dispatches the batteries again.";

/**
 * One cease, from its confirmation to its delivery. If the dialog is closed while the request is in
 * progress, a banner carries the result, so that it cannot appear in another cease's dialog.
 */
export class CeaseDialog {
  /** @type {string | undefined} the request whose outcome is not known */
  #body;
  #isSubmitting = false;
  #result = createElement("p", { role: "status", tabIndex: -1 });
  #bannerText = createSpan("");
  #banner = createElement(
    "p",
    { className: "alert toolbar" },
    this.#bannerText,
    createElement("button", { className: "link", onclick: () => this.showDialog() }, "Show"),
  );
  #closeButton = createElement(
    "button",
    { className: "align-right", autofocus: true, onclick: () => this.#dialog.close() },
    "Cancel",
  );
  #confirmButton = createElement(
    "button",
    { className: "danger", onclick: () => this.#handleConfirmation() },
    "Cease now",
  );
  #dialog = createElement("dialog", { onclose: () => this.#handleClose() });
  /** @type {Poller | undefined} */
  #deliveryPoller;

  /** @param {string} regionId empty for the whole fleet @param {() => Date} getServerTime */
  constructor(regionId, getServerTime) {
    this.regionId = regionId;
    this.getServerTime = getServerTime;
    this.title = regionId ? `Cease region ${regionId}` : "Cease the whole fleet";
    this.#dialog.ariaLabel = this.title;
    this.#dialog.append(
      createElement("h1", {}, `${this.title}?`),
      createElement("p", {}, EXPLANATION),
      this.#result,
      createElement("div", { className: "toolbar" }, this.#closeButton, this.#confirmButton),
    );
  }

  showDialog() {
    this.#banner.remove();
    document.body.append(this.#dialog);
    this.#dialog.showModal();
  }

  #handleClose() {
    this.#dialog.remove();
    if (this.#isSubmitting) {
      getElement("cease-banners").append(this.#banner);
    } else {
      this.#deliveryPoller?.stopPolling();
    }
  }

  /** @param {"success" | "warning" | "error"} severity @param {string} text */
  #showResult(severity, text) {
    this.#result.className = severity;
    this.#banner.dataset.severity = severity;
    if (this.#result.textContent !== text) {
      this.#result.textContent = text;
      this.#bannerText.textContent = `${this.title}: ${text}`;
    }
  }

  async #handleConfirmation() {
    this.#closeButton.textContent = "Close";
    this.#showResult("warning", "Submitting…");
    // On a button, a second Enter would close the dialog before its result.
    this.#result.focus();
    this.#isSubmitting = this.#confirmButton.disabled = true;
    await this.#submitCease();
    this.#isSubmitting = this.#confirmButton.disabled = false;
  }

  /**
   * A retry repeats the same request, so it cannot cease twice. If that request is finally refused,
   * as it is once it has expired, a new one follows.
   */
  async #submitCease() {
    const isRepeated = this.#body !== undefined;
    this.#body ??= JSON.stringify({
      instruction_id: `cease-${crypto.randomUUID()}`,
      issued_at: this.getServerTime().toISOString(),
      regions: [this.regionId || "*"],
      cease: true,
      client_id: CLIENT_ID,
      sequence: nextSequence++,
    });
    try {
      const response = await sendRequest("/cease", {
        method: "POST",
        body: this.#body,
        signal: AbortSignal.timeout(TIMEOUT_MILLIS),
      });
      /** @type {Outcome} */
      const acceptance = await response.json();
      this.#followDelivery(acceptance);
      this.#saveReceipt(acceptance);
      this.#confirmButton.hidden = true;
    } catch (error) {
      const isFinalRefusal = error instanceof ApiError && error.isFinalRefusal;
      this.#body = isFinalRefusal ? undefined : this.#body;
      if (isFinalRefusal && isRepeated) {
        await this.#submitCease();
        return;
      }
      this.#showResult(
        "error",
        `${isFinalRefusal ? "Refused" : "Not confirmed"}: ${describeError(error)}.`,
      );
      this.#confirmButton.textContent = "Retry";
    }
  }

  /**
   * An audit fails on an instruction without a receipt, and only this answer has it.
   * @param {Outcome} acceptance
   */
  #saveReceipt(acceptance) {
    const content = new Blob([`${JSON.stringify(acceptance)}\n`], { type: "application/json" });
    const link = createElement(
      "a",
      { href: URL.createObjectURL(content), download: `${acceptance.instruction_id}.json` },
      "Download the receipt again",
    );
    this.#result.after(createElement("p", {}, link));
    link.click();
  }

  /** @param {Outcome} acceptance */
  #followDelivery({ index, instruction_id: instructionId, skipped_regions: skippedRegions }) {
    const prefix =
      `Accepted as journal entry ${index}.` +
      (skippedRegions
        ? ` Not ceased in ${skippedRegions.join(", ")}, where an instruction issued later is in force.`
        : "");
    this.#showResult("warning", `${prefix} Waiting for the batteries…`);
    const progress = new CeaseProgress(index, this.regionId);
    this.#deliveryPoller = new Poller(
      500,
      async (signal) => {
        /** @type {Required<Outcome>} */
        const { delivery } = await fetchJson(`/v1/instructions/${instructionId}`, signal);
        const [severity, text] = progress.describeState(
          delivery,
          await fetchJson("/overview", signal),
        );
        this.#showResult(skippedRegions ? "error" : severity, `${prefix} ${text}`);
      },
      (message) => {
        progress.restartLeaseTimer();
        this.#showResult("error", `${prefix} Its delivery is not known: ${message}.`);
      },
    );
    this.#deliveryPoller.restartPolling();
  }
}
