/** Leads from a statement to its regions, instructions, batteries and readings. */

import { describeError, sendRequest } from "./api.js";
import {
  createDownloadLink,
  createElement,
  createLinkButton,
  createSpan,
  getElement,
} from "./dom.js";
import {
  formatCompleteness,
  formatCount,
  formatEnergy,
  formatMoney,
  formatPrice,
  formatTime,
} from "./format.js";
import { PagedTable, createNumberColumn, createTextColumn } from "./table.js";

/** @import { Column } from "./table.js" */

/**
 * One level below the list of regions. `batteries` lists the totals of a region's batteries.
 * @typedef {{kind: "region" | "instruction" | "batteries" | "battery", id: string}} Selector
 */

/** @typedef {(kind: Selector["kind"], id: string) => HTMLElement} LinkFactory */

/**
 * @typedef {object} Line
 * @property {string} label
 * @property {boolean} [isInstruction]
 * @property {string} [price]
 * @property {bigint | string} volumeJoules
 * @property {bigint | string} [deliveredJoules]
 * @property {bigint | string} pence
 */

const PAGE_SIZE = 15;

/** @type {Record<string, string>} */
const TITLES_BY_CSV_COLUMN = {
  battery_id: "Battery",
  region_id: "Region",
  instruction_id: "Instruction",
  readings_counted: "Readings",
  readings_expected: "Expected readings",
  metered_j: "Metered",
  delivered_j: "Delivered",
  uninstructed_j: "Uninstructed",
  invalid_reference_j: "Invalid reference",
  time: "Time",
  energy_j: "Energy (J)",
  counted_as: "Counted as",
  instruction_index: "Instruction entry",
  journal: "Journal",
  entry_index: "Reading entry",
  offset: "Offset",
};

const container = getElement("drill-down");
let controller = new AbortController();

/** @param {Statement} statement @param {Selector[]} path */
export async function showDrillDown(statement, path) {
  controller.abort();
  controller = new AbortController();
  /** @type {LinkFactory} */
  const createLink = (kind, id) =>
    createLinkButton(id, () => showDrillDown(statement, [...path, { kind, id }]));
  const breadcrumbs = ["Regions", ...path.map((selector) => selector.id)].flatMap((label, depth) =>
    depth === path.length
      ? [createElement("strong", {}, label)]
      : [
          createLinkButton(label, () => showDrillDown(statement, path.slice(0, depth))),
          createSpan("muted", "›"),
        ],
  );
  const csvUrl = getCsvUrl(statement, path);
  const fileName = [
    statement.period,
    `r${statement.revision}`,
    ...path.map((selector) => selector.id),
  ].join("-");
  const filterInput = createElement("input", {
    type: "search",
    placeholder: "Filter",
    ariaLabel: "Filter by the first column",
  });
  const actions = createSpan(
    "toolbar align-right",
    filterInput,
    createDownloadLink("CSV", csvUrl, `${fileName}.csv`),
  );
  const placeholder = createSpan("muted", "Reading the period's bundle…");
  container.replaceChildren(
    createElement("div", { className: "toolbar" }, ...breadcrumbs, actions),
    placeholder,
  );
  container.hidden = false;

  /** @template Row @param {Row[]} rows @param {Column<Row>[]} columns */
  function showTable(rows, columns) {
    const table = new PagedTable(columns, PAGE_SIZE);
    const applyFilter = () => {
      const text = filterInput.value.trim().toLowerCase();
      table.setRows(
        text
          ? rows.filter((row) => String(columns[0].getSortKey(row)).toLowerCase().includes(text))
          : rows,
      );
    };
    filterInput.oninput = applyFilter;
    applyFilter();
    placeholder.replaceWith(table.element);
  }

  const region = statement.regions.find((other) => other.region_id === path.at(0)?.id);
  if (region === undefined) {
    showTable(statement.regions, createRegionColumns(createLink));
  } else if (path.length === 1) {
    actions.prepend(createLink("batteries", "Batteries"));
    showTable(listLines(region), createLineColumns(createLink));
  } else {
    try {
      const response = await sendRequest(csvUrl, { signal: controller.signal });
      const [header, ...rows] = parseCsv(await response.text(), region.region_id);
      showTable(
        rows,
        header.map((name, index) => createCsvColumn(name, index, createLink)),
      );
    } catch (error) {
      placeholder.replaceWith(createSpan("alert", describeError(error)));
    }
  }
}

/** @param {Statement} statement @param {Selector[]} path */
function getCsvUrl({ period, revision }, path) {
  if (path.at(-1)?.kind === "batteries") {
    return `/v1/statements/${period}/${revision}/bundle/batteries.csv`;
  }
  const parameters = path
    .filter(({ kind }) => kind !== "batteries")
    .map(({ kind, id }) => [kind, id]);
  return `/explanations/${period}/${revision}?${new URLSearchParams(parameters)}`;
}

/**
 * Returns the header and the rows of one region, or all rows if there is no region column. The
 * fields are identifiers, numbers and times, so none is quoted. An apostrophe occurs only as the
 * guard against spreadsheet formulas.
 * @param {string} text
 * @param {string} regionId
 */
function parseCsv(text, regionId) {
  const lines = text.replaceAll("'", "").trimEnd().split("\n");
  const header = lines[0].split(",");
  const regionIndex = header.indexOf("region_id");
  const rows = lines
    // A fleet's file has mostly other regions' lines, which need not be split.
    .filter((line, index) => index > 0 && (regionIndex < 0 || line.includes(regionId)))
    .map((line) => line.split(","))
    .filter((row) => regionIndex < 0 || row[regionIndex] === regionId);
  return [header, ...rows];
}

/** @param {string} name @param {number} index @param {LinkFactory} createLink @returns {Column<string[]>} */
function createCsvColumn(name, index, createLink) {
  const title = TITLES_BY_CSV_COLUMN[name] ?? name;
  /** @param {string[]} row */
  const getField = (row) => row[index];
  switch (name) {
    case "battery_id":
      return createTextColumn(title, getField, (row) => createLink("battery", getField(row)));
    case "time":
      return createTextColumn(title, (row) => formatTime(getField(row)));
    case "region_id":
    case "instruction_id":
    case "counted_as":
      return createTextColumn(title, getField);
    default:
      return createNumberColumn(
        title,
        getField,
        name.endsWith("_j") && name !== "energy_j" ? formatEnergy : formatCount,
      );
  }
}

/** @param {LinkFactory} createLink @returns {Column<SettledRegion>[]} */
function createRegionColumns(createLink) {
  return [
    createTextColumn(
      "Region",
      (region) => region.region_id,
      (region) => createLink("region", region.region_id),
    ),
    createNumberColumn("Readings", (region) => region.readings_counted),
    {
      title: "Completeness",
      isNumeric: true,
      getSortKey: (region) =>
        Number(region.readings_counted) / Math.max(1, Number(region.readings_expected)),
      renderCell: (region) => formatCompleteness(region.readings_counted, region.readings_expected),
    },
    createNumberColumn("Metered", (region) => region.energy.metered_j, formatEnergy),
    createNumberColumn("Uninstructed", (region) => region.energy.uninstructed_j, formatEnergy),
    createNumberColumn("Net amount", (region) => region.net_pence, formatMoney),
  ];
}

/** @param {LinkFactory} createLink @returns {Column<Line>[]} */
function createLineColumns(createLink) {
  return [
    createTextColumn(
      "Line",
      (line) => line.label,
      (line) => (line.isInstruction ? createLink("instruction", line.label) : line.label),
    ),
    createNumberColumn("Price per MWh", (line) => line.price, formatPrice),
    createNumberColumn("Volume", (line) => line.volumeJoules, formatEnergy),
    createNumberColumn("Delivered", (line) => line.deliveredJoules, formatEnergy),
    createNumberColumn("Amount", (line) => line.pence, formatMoney),
  ];
}

/**
 * Lists the amounts that add up to the region's net amount.
 * @param {SettledRegion} region
 * @returns {Line[]}
 */
function listLines(region) {
  if ("pay_as_instructed" in region) {
    const result = region.pay_as_instructed;
    return [
      ...result.lines.map((line) => ({
        label: line.instruction_id,
        isInstruction: true,
        price: line.price,
        volumeJoules: line.instructed_j,
        deliveredJoules: line.delivered_j,
        pence: line.amount_pence,
      })),
      {
        label: "Non-delivery charge",
        volumeJoules: result.shortfall_j,
        pence: -BigInt(result.non_delivery_charge_pence),
      },
    ];
  }
  const result = region.gb_balancing;
  const nonDeliveredOffer = BigInt(result.non_delivered_offer_j);
  const nonDeliveredBid = BigInt(result.non_delivered_bid_j);
  return [
    {
      label: "Offer",
      price: result.offer_price,
      volumeJoules: result.offer_j,
      deliveredJoules: BigInt(result.offer_j) - nonDeliveredOffer,
      pence: result.offer_pence,
    },
    {
      label: "Bid",
      price: result.bid_price,
      volumeJoules: result.bid_j,
      deliveredJoules: BigInt(result.bid_j) - nonDeliveredBid,
      pence: result.bid_pence,
    },
    {
      label: "Non-delivery charge",
      volumeJoules: nonDeliveredOffer + nonDeliveredBid,
      pence: result.non_delivery_pence,
    },
    { label: "Imbalance", volumeJoules: result.imbalance_j, pence: result.imbalance_pence },
  ];
}
