/** The bookings, and the feed's notices of what went wrong with instructions and seals. */

import { createLinkButton, createSpan, getElement } from "./dom.js";
import {
  formatCount,
  formatDateTime,
  formatIds,
  formatPower,
  formatTime,
  formatWattHours,
} from "./format.js";
import { formatReference } from "./instructions.js";
import { setParameters } from "./route.js";
import { PagedTable, createNumberColumn, createTextColumn, describeEmptyTable } from "./table.js";

/** @type {PagedTable<Booking>} */
const bookingTable = new PagedTable(
  [
    createTextColumn("Instruction", formatReference, (booking) =>
      createLinkButton(formatReference(booking), () => {
        setParameters({ instruction: booking.instruction_id ?? "" });
        getElement("instructions").scrollIntoView({ block: "nearest" });
      }),
    ),
    createTextColumn("Regions", (booking) => formatIds(booking.regions)),
    createTextColumn(
      "Start",
      (booking) => booking.start_at,
      (booking) => formatDateTime(booking.start_at),
    ),
    createTextColumn(
      "End",
      (booking) => booking.end_at,
      (booking) => formatDateTime(booking.end_at),
    ),
    createNumberColumn("Peak power", (booking) => booking.peak_power_w, formatPower),
    createNumberColumn(
      "Risk",
      (booking) => booking.missing_wh,
      (wattHours) =>
        wattHours === 0
          ? createSpan("muted", "none")
          : createSpan("badge warning", `lacks ${formatWattHours(wattHours)}`),
    ),
  ],
  6,
);

/** @type {PagedTable<Notice>} */
const noticeTable = new PagedTable(
  [
    createTextColumn(
      "Time",
      (notice) => notice.time,
      (notice) => formatTime(notice.time),
    ),
    createTextColumn("Notice", describeNotice),
  ],
  4,
);

getElement("schedule").append(bookingTable.element);
getElement("notices").append(noticeTable.element);

/** @param {ClusterStatus} status */
export function renderSchedule({ schedule, notices, has_quorum: hasQuorum }) {
  bookingTable.emptyText = describeEmptyTable(hasQuorum);
  bookingTable.setRows(schedule.bookings);
  getElement("schedule-summary").textContent = hasQuorum
    ? `${formatCount(schedule.bookings.length)} of ${formatCount(schedule.booking_count)} bookings · those at risk first`
    : "not known without a quorum";
  noticeTable.setRows(notices);
}

/** @param {Notice} notice */
function describeNotice(notice) {
  switch (notice.event) {
    case "displaced":
      return `${notice.caused_by} displaced the booking ${formatReference(notice)} in ${formatIds(notice.regions)} from ${formatDateTime(notice.start_at)} to ${formatDateTime(notice.end_at)}`;
    case "at_risk":
      return `${notice.caused_by ?? "A change in the fleet"} left the booking ${formatReference(notice)} short of ${formatWattHours(notice.missing_wh)} in ${notice.region_id}`;
    case "unsent":
      return `${formatIds(notice.instructions.map(formatReference))} ended without reaching any battery`;
    case "unconfirmed":
      return `${formatIds(notice.instructions.map(formatReference))} ended without confirmation from any battery`;
    case "partly_unsent":
      return `${formatIds(notice.instructions.map(formatReference))} reached some regions late or never`;
    case "seal_incomplete":
      return `Seal ${notice.seal} lacks readings of shard ${notice.missing_shards.join(", ")}; corrections will follow`;
  }
}
