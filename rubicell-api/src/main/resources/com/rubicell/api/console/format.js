/** Display formats. Statements write 64-bit integers as strings, which are scaled as decimals. */

/** @typedef {string | number | bigint} Integer */

const LOCALE = "en-GB";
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
  timeZone: "Europe/London",
});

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

/** @param {Integer} joules */
export function formatEnergy(joules) {
  return formatQuantity(Number(joules) / 3600, "Wh");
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

/** @param {Integer} difference @param {(value: Integer) => string} formatValue */
export function formatDifference(difference, formatValue) {
  return (Number(difference) > 0 ? "+" : "") + formatValue(difference);
}

/** @template T @param {T[]} items @param {(item: T) => number} getValue */
export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}
