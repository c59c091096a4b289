/** Display formats. Statements write 64-bit integers as strings, which are scaled as decimals. */

/** @typedef {string | number | bigint} Integer */

const LOCALE = "en-GB";
const TIME_ZONE = "Europe/London";
const MAX_LISTED_ID_COUNT = 3;
const COUNT_FORMAT = new Intl.NumberFormat(LOCALE);
const QUANTITY_FORMAT = new Intl.NumberFormat(LOCALE, {
  maximumSignificantDigits: 3,
  signDisplay: "negative",
});
const MONEY_FORMAT = new Intl.NumberFormat(LOCALE, {
  style: "currency",
  currency: "GBP",
  maximumFractionDigits: 5,
});
const TIME_FORMAT = new Intl.DateTimeFormat(LOCALE, {
  timeStyle: "medium",
  timeZone: TIME_ZONE,
});
const DATE_FORMAT = new Intl.DateTimeFormat(LOCALE, {
  day: "numeric",
  month: "short",
  timeZone: TIME_ZONE,
});
const ISO_DATE_FORMAT = new Intl.DateTimeFormat("en-CA", { timeZone: TIME_ZONE });
const ZONE_FORMAT = new Intl.DateTimeFormat(LOCALE, { timeZone: TIME_ZONE, timeZoneName: "short" });

/** Returns the settlement day, such as 2027-01-31. @param {number} timeMillis */
export function formatIsoDate(timeMillis) {
  return ISO_DATE_FORMAT.format(timeMillis);
}

/** @param {Integer} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(BigInt(count));
}

/** @param {number} value @param {string} unit */
function formatQuantity(value, unit) {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(1, Math.abs(value))) / 3));
  return `${QUANTITY_FORMAT.format(value / 1000 ** exponent)} ${["", "k", "M", "G"][exponent]}${unit}`;
}

/** @param {Integer} watts */
export function formatPower(watts) {
  return formatQuantity(Number(watts), "W");
}

/** @param {Integer} wattHours */
export function formatWattHours(wattHours) {
  return formatQuantity(Number(wattHours), "Wh");
}

/** @param {Integer} joules */
export function formatEnergy(joules) {
  return formatWattHours(Number(joules) / 3600);
}

/** @param {Integer} value @param {number} scale the number of decimal places in `value` */
function formatPounds(value, scale) {
  return MONEY_FORMAT.format(/** @type {`${number}`} */ (`${value}E-${scale}`));
}

/** @param {Integer} pence */
export function formatMoney(pence) {
  return formatPounds(pence, 2);
}

/** @param {Integer} price in units of 0.00001 GBP/MWh */
export function formatPrice(price) {
  return formatPounds(price, 5);
}

/**
 * Rounds down, so that 100% means that no reading is missing.
 * @param {Integer} countedReadings
 * @param {Integer} expectedReadings
 */
export function formatCompleteness(countedReadings, expectedReadings) {
  const expected = BigInt(expectedReadings);
  return expected === 0n ? "–" : `${Number((10000n * BigInt(countedReadings)) / expected) / 100}%`;
}

/** @param {number | string} time Unix milliseconds or RFC 3339 */
export function formatTime(time) {
  return TIME_FORMAT.format(new Date(time));
}

/** Returns GMT or BST. @param {number | string} time */
export function formatZone(time) {
  return ZONE_FORMAT.formatToParts(new Date(time)).find(({ type }) => type === "timeZoneName")
    ?.value;
}

/** @param {number | string} time */
export function formatDateTime(time) {
  return `${DATE_FORMAT.format(new Date(time))} ${formatTime(time)} ${formatZone(time)}`;
}

/** Never rounds a proper part to 0% or 100%. @param {number} count @param {number} totalCount */
export function formatShare(count, totalCount) {
  const percent = Math.round((100 * count) / totalCount);
  if (percent === 0 && count > 0) {
    return "<1%";
  }
  return percent === 100 && count < totalCount ? ">99%" : `${percent}%`;
}

/** @param {string[]} ids */
export function formatIds(ids) {
  const omittedCount = ids.length - MAX_LISTED_ID_COUNT;
  return (
    ids.slice(0, MAX_LISTED_ID_COUNT).join(", ") +
    (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "")
  );
}

/** @param {Integer} difference @param {(value: Integer) => string} formatValue */
export function formatDifference(difference, formatValue) {
  return (Number(difference) > 0 ? "+" : "") + formatValue(difference);
}

/** @template T @param {T[]} items @param {(item: T) => number} getValue */
export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}
