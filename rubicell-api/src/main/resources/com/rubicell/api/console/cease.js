import { ApiError, describeError, sendRequest } from "./api.js";
import { getElement, getTypedElement } from "./dom.js";

const TIMEOUT_MILLIS = 10_000;

const dialog = getTypedElement("cease-dialog", HTMLDialogElement);
const confirmButton = getTypedElement("cease-confirm", HTMLButtonElement);
const closeButton = getElement("cease-close");
const result = getElement("cease-result");

/** @param {string} className @param {string} text */
function showResult(className, text) {
  result.className = className;
  result.textContent = text;
}

/**
 * Asks for confirmation, then submits a cease. A retry repeats the same request, so it cannot
 * cease twice. If that request is finally refused, as it is once it has expired, a new one follows.
 * @param {string} regionId empty for the whole fleet
 * @param {() => Date} getServerTime
 */
export function openCeaseDialog(regionId, getServerTime) {
  dialog.showModal();
  if (confirmButton.disabled) {
    return; // The previous request is still in progress.
  }
  /** @type {string | undefined} */
  let body;
  getElement("cease-title").textContent = regionId
    ? `Cease region ${regionId}?`
    : "Cease the whole fleet?";
  showResult("", "");
  closeButton.textContent = "Cancel";
  closeButton.onclick = () => dialog.close();
  confirmButton.textContent = "Cease now";
  confirmButton.hidden = false;
  const submitCease = async () => {
    const isRepeated = body !== undefined;
    body ??= JSON.stringify({
      instruction_id: `cease-${crypto.randomUUID()}`,
      issued_at: getServerTime().toISOString(),
      regions: [regionId || "*"],
      cease: true,
    });
    confirmButton.disabled = true;
    closeButton.textContent = "Close";
    showResult("", "Submitting…");
    try {
      const response = await sendRequest("/cease", {
        method: "POST",
        body,
        signal: AbortSignal.timeout(TIMEOUT_MILLIS),
      });
      showResult("success", `Accepted as journal entry ${(await response.json()).index}.`);
      confirmButton.hidden = true;
    } catch (error) {
      const isFinalRefusal = error instanceof ApiError && error.isFinalRefusal;
      body = isFinalRefusal ? undefined : body;
      if (isFinalRefusal && isRepeated) {
        await submitCease();
        return;
      }
      showResult(
        "error",
        `${isFinalRefusal ? "Refused" : "Not confirmed"}: ${describeError(error)}`,
      );
      confirmButton.textContent = "Retry";
      dialog.showModal(); // The operator may have closed it while waiting.
    } finally {
      confirmButton.disabled = false;
    }
  };
  confirmButton.onclick = submitCease;
}
