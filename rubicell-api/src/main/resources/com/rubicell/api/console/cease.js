import { ApiError, Poller, describeError, fetchJson, sendRequest } from "./api.js";
import { countSetpoints } from "./delivery.js";
import { createElement, createSpan, getElement } from "./dom.js";
import { formatCount, formatIds, sumValues } from "./format.js";

const TIMEOUT_MILLIS = 10_000;

/** Covers the delivery window, and the age of the api node's sample. */
const LEASE_MARGIN_MILLIS = 2_000;

/** Moves and retirements take effect at a period's start, and the counts omit those batteries. */
const DEPARTURE_WARNING =
  "A battery that left at the start of this period may run until its lease ends.";

const EXPLANATION =
  "The batteries go to 0 W. Every instruction and booking here ends, and none resumes. " +
  "It is journaled with your name. A later instruction dispatches the batteries again.";

/**
 * One cease, from its confirmation to its delivery. If the dialog is closed while the request is in
 * progress, a banner carries the result, so that it cannot appear in another cease's dialog.
 */
export class CeaseDialog {
  /** @type {string | undefined} the request whose outcome is not known */
  #body;
  #isSubmitting = false;
  #result = createElement("p", { role: "status" });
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
    this.#closeButton.focus();
    this.#isSubmitting = this.#confirmButton.disabled = true;
    this.#showResult("warning", "Submitting…");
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
    let lastLevelMillis = performance.now();
    /** @type {number | undefined} of the period in which the counts first showed a success */
    let periodStartMillis;
    this.#deliveryPoller = new Poller(
      500,
      async (signal) => {
        /** @type {Required<Outcome>} */
        const { delivery } = await fetchJson(`/v1/instructions/${instructionId}`, signal);
        /** @type {Overview} */
        const overview = await fetchJson("/overview", signal);
        const { status, journal_time_ms: journalMillis } = overview;
        const leaseMillis = 1000 * overview.hold_timeout_s + LEASE_MARGIN_MILLIS;
        const regions = selectRegions(status?.fleet, this.regionId);
        if (!status?.has_quorum || !regions?.every((region) => region.instructed_w === 0)) {
          lastLevelMillis = performance.now();
        }
        const haveLeasesEnded = performance.now() - lastLevelMillis > leaseMillis;
        const [severity, text] = describePresentState(
          delivery,
          index,
          this.regionId,
          status?.fleet,
          haveLeasesEnded,
        );
        if (severity === "success") {
          periodStartMillis ??= journalMillis - (journalMillis % (1000 * overview.period_s));
        }
        const mayHaveDeparture = journalMillis < (periodStartMillis ?? 0) + leaseMillis;
        if (skippedRegions) {
          this.#showResult("error", `${prefix} ${text}`);
        } else if (severity === "success" && mayHaveDeparture) {
          this.#showResult("warning", `${prefix} ${text} ${DEPARTURE_WARNING}`);
        } else {
          this.#showResult(severity, `${prefix} ${text}`);
        }
      },
      (message) => {
        lastLevelMillis = performance.now();
        this.#showResult("error", `${prefix} Its delivery is not known: ${message}.`);
      },
    );
    this.#deliveryPoller.restartPolling();
  }
}

/** @param {ClusterStatus["fleet"]} fleet @param {string} regionId empty for the whole fleet */
function selectRegions(fleet, regionId) {
  return fleet?.regions.filter((region) => !regionId || region.region_id === regionId);
}

/**
 * A cease's delivery is history, so it is a success only while its regions have no level.
 * @param {Delivery} delivery
 * @param {number} ceaseIndex
 * @param {string} regionId empty for the whole fleet
 * @param {ClusterStatus["fleet"]} fleet
 * @param {boolean} haveLeasesEnded whether the regions have had no level for a whole lease
 * @returns {["success" | "warning" | "error", string]}
 */
function describePresentState(delivery, ceaseIndex, regionId, fleet, haveLeasesEnded) {
  const regions = selectRegions(fleet, regionId);
  const [severity, text] = describeDelivery(
    delivery,
    sumValues(regions ?? [], (region) => region.battery_count),
    haveLeasesEnded && (regions ?? []).every((region) => region.offline_count === 0),
  );
  if (fleet === undefined || fleet.index < ceaseIndex) {
    return severity === "success"
      ? ["warning", "Waiting for the present power…"]
      : [severity, text];
  }
  const instructedIds = (regions ?? [])
    .filter((region) => region.instructed_w !== 0)
    .map((region) => region.region_id);
  return instructedIds.length > 0
    ? ["warning", `A later instruction is in force in ${formatIds(instructedIds)}.`]
    : [severity, text];
}

/**
 * A re-split, as after a move, counts its region's batteries again, and a battery that leaves during
 * the cease keeps its setpoint. Such counts cannot show that all have stopped.
 * @param {Delivery} delivery
 * @param {number} batteryCount of the ceased regions
 * @param {boolean} haveOthersStopped whether every lease has ended, and no battery is offline
 * @returns {["success" | "warning" | "error", string]}
 */
function describeDelivery(delivery, batteryCount, haveOthersStopped) {
  const totalCount = countSetpoints(delivery);
  const stoppedCount = delivery.applied + delivery.continued + delivery.idle;
  const mayIncludeResplits = totalCount > batteryCount;
  const text =
    `${formatCount(stoppedCount)} of ${formatCount(totalCount)} ` +
    (mayIncludeResplits
      ? "setpoints, including those of re-splits and former batteries, are known to have stopped their batteries."
      : "batteries are known to have stopped.");
  if (stoppedCount > 0 && stoppedCount === totalCount) {
    return ["success", text];
  }
  if (stoppedCount > 0 && haveOthersStopped) {
    return ["success", `${text} Every lease has ended, so all batteries have stopped.`];
  }
  return [
    stoppedCount === 0 ? "error" : "warning",
    delivery.superseded > 0 && !mayIncludeResplits
      ? `${text} A newer instruction has replaced the cease.`
      : `${text} The others may run until their leases end.`,
  ];
}
