/** Leads from a statement to its regions, instructions, batteries and readings. */

import { describeError } from "./api.js";
import { createCsvColumns, downloadCsv, fetchLines, parseCsv } from "./csv.js";
import { createElement, createLinkButton, createSpan, getElement } from "./dom.js";
import {
  formatCompleteness,
  formatCount,
  formatDateTime,
  formatEnergy,
  formatMoney,
  formatPower,
  formatPrice,
} from "./format.js";
import { getIntegerParameter, getParameter, replaceParameters, setParameters } from "./route.js";
import { PagedTable, createNumberColumn, createTextColumn } from "./table.js";

/** @import { Column } from "./table.js" */

/**
 * One level below the list of regions. Its kind is `region`, `instruction`, `battery`, or
 * `batteries` for the totals of a region's batteries.
 * @typedef {{kind: string, id: string}} Selector
 */

/** @typedef {(kind: string, id: string) => HTMLElement} LinkFactory */

/**
 * @typedef {object} Line
 * @property {keyof typeof LINE_LABELS} kind
 * @property {string} [instructionId]
 * @property {number} [pairId]
 * @property {string} [price]
 * @property {bigint | string} [volumeJoules]
 * @property {bigint | string} [deliveredJoules]
 * @property {bigint | string} [pence]
 */

/**
 * @template Row
 * @typedef {{header: string[], formatRow: (row: Row) => string[]}} CsvFormat
 */

const PAGE_SIZE = 15;

/** Resets the URL's parameters that belong to one table. */
export const NO_TABLE_STATE = { filter: "", sort: "", page: "" };

const LINE_LABELS = {
  instruction: "Instruction",
  offer: "Offer",
  bid: "Bid",
  non_delivery: "Non-delivery charge",
  imbalance: "Imbalance, at the system price",
};

/** @type {CsvFormat<SettledRegion>} */
const REGION_CSV = {
  header: [
    "region_id",
    "readings_counted",
    "readings_expected",
    "metered_j",
    "uninstructed_j",
    "invalid_reference_j",
    "net_pence",
  ],
  formatRow: (region) => [
    region.region_id,
    region.readings_counted,
    region.readings_expected,
    region.energy.metered_j,
    region.energy.uninstructed_j,
    region.energy.invalid_reference_j,
    region.net_pence,
  ],
};

/** @type {CsvFormat<Line>} */
const LINE_CSV = {
  header: ["line", "instruction_id", "price_per_mwh", "volume_j", "delivered_j", "amount_pence"],
  formatRow: (line) =>
    [
      line.pairId ? `${line.kind}_of_pair_${line.pairId}` : line.kind,
      line.instructionId,
      line.price && Number(`${line.price}E-5`).toFixed(5),
      line.volumeJoules,
      line.deliveredJoules,
      line.pence,
    ].map((field) => String(field ?? "")),
};

const container = getElement("drill-down");
let controller = new AbortController();

/** @param {string} text such as `region.north.battery.first` @returns {Selector[]} */
export function parsePath(text) {
  return [...text.matchAll(/(region|instruction|batteries|battery)\.([\w-]+)/g)].map(
    ([, kind, id]) => ({ kind, id }),
  );
}

/**
 * The container takes the focus, because the link is about to be replaced.
 * @param {string} label
 * @param {Selector[]} path
 */
export function createPathLink(label, path) {
  return createLinkButton(label, () => {
    container.focus();
    setParameters({
      ...NO_TABLE_STATE,
      path: path.flatMap(({ kind, id }) => [kind, id]).join("."),
    });
  });
}

export function hideDrillDown() {
  controller.abort();
  container.hidden = true;
}

/** @param {Statement} statement @param {Selector[]} path */
export async function showDrillDown(statement, path) {
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  /** @type {LinkFactory} */
  const createLink = (kind, id) => createPathLink(id, [...path, { kind, id }]);
  const ids = path.map((selector) => selector.id);
  const breadcrumbs = ["Regions", ...ids].flatMap((label, depth) =>
    depth === path.length
      ? [createElement("strong", {}, label)]
      : [createPathLink(label, path.slice(0, depth)), createSpan("muted", "›")],
  );
  const filterInput = createElement("input", {
    type: "search",
    value: getParameter("filter"),
    placeholder: "Filter",
    ariaLabel: "Filter by the first column",
  });
  const csvButton = createElement("button", { disabled: true }, "CSV");
  const actions = createSpan("toolbar align-right", filterInput, csvButton);
  const tableContainer = createElement("div", {});
  const progress = createSpan("muted", "Reading the period's bundle…");
  container.replaceChildren(
    createElement("div", { className: "toolbar" }, ...breadcrumbs, actions),
    tableContainer,
    progress,
  );
  container.hidden = false;

  /** @template Row @param {Row[]} rows @param {Column<Row>[]} columns @param {CsvFormat<Row>} csv */
  function showTable(rows, columns, { header, formatRow }) {
    const table = new PagedTable(columns, PAGE_SIZE);
    const applyFilter = () => {
      const text = filterInput.value.trim().toLowerCase();
      table.setRows(
        text
          ? rows.filter((row) => String(columns[0].getSortKey(row)).toLowerCase().includes(text))
          : rows,
      );
    };
    const storeState = () => {
      const { sort, page } = table.getState();
      replaceParameters({
        filter: filterInput.value,
        sort: sort || "",
        page: page ? page + 1 : "",
      });
    };
    applyFilter();
    table.setState({
      sort: Number(getParameter("sort")) || 0,
      page: (getIntegerParameter("page") ?? 1) - 1,
    });
    table.onchange = storeState;
    filterInput.oninput = () => {
      applyFilter();
      storeState();
    };
    csvButton.disabled = false;
    csvButton.onclick = () =>
      downloadCsv(
        { header, rows: table.getRows().map(formatRow) },
        `${[statement.period, `r${statement.revision}`, ...ids].join("-")}.csv`,
      );
    tableContainer.replaceChildren(table.element);
  }

  const region = statement.regions.find((other) => other.region_id === ids[0]);
  const fetchTable = async () =>
    parseCsv(await fetchLines(getCsvUrl(statement, path), signal), ids[0]);
  try {
    if (path.length === 0) {
      showTable(statement.regions, createRegionColumns(createLink), REGION_CSV);
    } else if (region === undefined) {
      throw new RangeError(`this revision has no region ${ids[0]}`);
    } else if (path.length === 1) {
      actions.prepend(createLink("batteries", "Batteries"));
      if (region.assessment) {
        const description = describeAssessment(region.assessment);
        tableContainer.before(createElement("p", { className: "muted" }, description));
      }
      if (region.meter_corrections) {
        tableContainer.before(
          createElement("p", {}, describeMeterCorrections(region.meter_corrections)),
        );
      }
      const lines = listLines(region, statement.system_price);
      showTable(lines, createLineColumns(createLink), LINE_CSV);
      if ("gb_balancing" in region) {
        // This algorithm prices a region's volume as a whole, so only a replay has its instructions.
        const instructionLines = listInstructionLines(await fetchTable());
        showTable([...lines, ...instructionLines], createLineColumns(createLink), LINE_CSV);
      }
    } else {
      const { header, rows } = await fetchTable();
      const columns = createCsvColumns(header, ([batteryId]) => createLink("battery", batteryId));
      showTable(rows, columns, { header, formatRow: (row) => row });
    }
    progress.remove();
  } catch (error) {
    progress.replaceWith(
      createSpan(
        "alert toolbar",
        `The table cannot be completed: ${describeError(error)}.`,
        createLinkButton("Retry", () => showDrillDown(statement, path)),
      ),
    );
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

/** @param {import("./csv.js").CsvTable} table a region's explanation @returns {Line[]} */
function listInstructionLines({ rows }) {
  return rows
    .filter(([kind]) => kind === "instruction")
    .map(([, instructionId]) => ({ kind: "instruction", instructionId }));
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
      (line) => line.instructionId ?? formatLineLabel(line),
      (line) =>
        line.instructionId ? createLink("instruction", line.instructionId) : formatLineLabel(line),
    ),
    createNumberColumn("Price per MWh", (line) => line.price, formatPrice),
    createNumberColumn("Volume", (line) => line.volumeJoules, formatEnergy),
    createNumberColumn("Delivered", (line) => line.deliveredJoules, formatEnergy),
    createNumberColumn("Amount", (line) => line.pence, formatMoney),
  ];
}

/** @param {Line} line */
function formatLineLabel({ kind, pairId }) {
  return LINE_LABELS[kind] + (pairId ? `, pair ${pairId}` : "");
}

/** @param {MeterCorrections} effect */
function describeMeterCorrections(effect) {
  const ids = effect.corrections.map((correction) => correction.correction_id).join(", ");
  return (
    `Meter corrections (${ids}) changed the metered energy by ${formatEnergy(effect.metered_j)}` +
    ` and the net amount by ${formatMoney(effect.net_pence)}.`
  );
}

/** Says what a region's lines were measured against. @param {Assessment} assessment */
function describeAssessment(assessment) {
  const measured = assessment.measured_baseline;
  const origins = [
    assessment.seconds_with_imported_baseline > 0 &&
      `imported for ${assessment.seconds_with_imported_baseline} s`,
    measured &&
      `${formatPower(Number(measured.power_w))} measured at ` +
        formatDateTime(Number(measured.start_s) * 1000),
    ...(assessment.baseline_changes ?? []).map(
      (change) =>
        `${formatPower(Number(change.power_w))} from ${formatDateTime(Number(change.from_s) * 1000)}`,
    ),
    assessment.seconds_without_baseline > 0 &&
      `none for ${assessment.seconds_without_baseline} instructed s, which earn nothing`,
  ].filter(Boolean);
  const missingCount = Number(assessment.readings_missing);
  return [
    `Baseline: ${origins.join("; ") || "none needed"}.`,
    `Beyond it, ${formatEnergy(assessment.instructed_j)} was instructed and at least`,
    `${formatEnergy(assessment.delivered_j)} delivered.`,
    missingCount > 0 &&
      `Missing readings, each at its least favourable value: ${formatCount(missingCount)}.`,
    assessment.offline_batteries > 0 &&
      `Batteries that were already offline: ${formatCount(assessment.offline_batteries)}.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {GbVolumes} volumes @param {bigint[]} nonDelivered of the offer and the bid @returns {Line[]} */
function listVolumeLines(volumes, nonDelivered) {
  return /** @type {const} */ (["offer", "bid"]).map((kind, index) => ({
    kind,
    pairId: volumes.pair_id,
    price: volumes[`${kind}_price`],
    volumeJoules: volumes[`${kind}_j`],
    deliveredJoules: BigInt(volumes[`${kind}_j`]) - nonDelivered[index],
    pence: volumes[`${kind}_pence`],
  }));
}

/**
 * Lists the amounts that add up to the region's net amount.
 * @param {SettledRegion} region
 * @param {SystemPrice | undefined} systemPrice
 * @returns {Line[]}
 */
function listLines(region, systemPrice) {
  if ("pay_as_instructed" in region) {
    const result = region.pay_as_instructed;
    return [
      ...result.lines.map((line) => ({
        kind: /** @type {const} */ ("instruction"),
        instructionId: line.instruction_id,
        price: line.price,
        volumeJoules: line.instructed_j,
        deliveredJoules: line.delivered_j,
        pence: line.amount_pence,
      })),
      {
        kind: "non_delivery",
        volumeJoules: result.shortfall_j,
        pence: -BigInt(result.non_delivery_charge_pence),
      },
    ];
  }
  const result = region.gb_balancing;
  const nonDeliveredOffer = BigInt(result.non_delivered_offer_j);
  const nonDeliveredBid = BigInt(result.non_delivered_bid_j);
  return [
    ...(result.pairs?.flatMap((pair) => {
      const joules = BigInt(pair.non_delivered_j);
      return listVolumeLines(pair, joules > 0n ? [joules, 0n] : [0n, joules]);
    }) ?? listVolumeLines(result, [nonDeliveredOffer, nonDeliveredBid])),
    {
      kind: "non_delivery",
      volumeJoules: nonDeliveredOffer + nonDeliveredBid,
      pence: result.non_delivery_pence,
    },
    {
      kind: "imbalance",
      price: systemPrice?.price,
      volumeJoules: result.imbalance_j,
      pence: result.imbalance_pence,
    },
  ];
}
