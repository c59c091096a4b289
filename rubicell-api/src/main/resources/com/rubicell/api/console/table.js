import { createElement, createLinkButton, createSpan, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";

/** @import { Content } from "./dom.js" */

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {boolean} isNumeric
 * @property {(row: Row) => string | number} getSortKey
 * @property {(row: Row) => Content} renderCell
 */

/**
 * @template Row
 * @param {string} title
 * @param {(row: Row) => string} getText
 * @param {(row: Row) => Content} renderCell
 * @returns {Column<Row>}
 */
export function createTextColumn(title, getText, renderCell = getText) {
  return { title, isNumeric: false, getSortKey: getText, renderCell };
}

/**
 * @template Row
 * @param {string} title
 * @param {(row: Row) => string | number | bigint | undefined} getValue undefined for an empty cell
 * @param {(value: string | number | bigint, row: Row) => Content} formatValue
 * @returns {Column<Row>}
 */
export function createNumberColumn(title, getValue, formatValue = formatCount) {
  return {
    title,
    isNumeric: true,
    getSortKey: (row) => Number(getValue(row) ?? 0),
    renderCell: (row) => {
      const value = getValue(row);
      return value === undefined ? "" : formatValue(value, row);
    },
  };
}

/** @template Row @param {Column<Row>} column @returns {Column<Row>} */
export function sortByMagnitude(column) {
  return { ...column, getSortKey: (row) => Math.abs(Number(column.getSortKey(row))) };
}

/**
 * A sortable table that keeps only one page of its rows in the document.
 * @template Row
 */
export class PagedTable {
  /** @type {Row[]} */
  #rows = [];
  /** @type {Column<Row> | undefined} */
  #sortColumn;
  #sortDirection = 1;
  #pageIndex = 0;
  #header = createElement("tr", {});
  #body = createElement("tbody", {});
  #range = createSpan("muted");
  #previousButton = createElement(
    "button",
    { onclick: () => this.#showPage(this.#pageIndex - 1) },
    "Previous",
  );
  #nextButton = createElement(
    "button",
    { onclick: () => this.#showPage(this.#pageIndex + 1) },
    "Next",
  );
  #pager = createElement(
    "div",
    { className: "toolbar pager" },
    this.#range,
    this.#previousButton,
    this.#nextButton,
  );

  /** @param {Column<Row>[]} columns @param {number} pageSize @param {Row[]} rows */
  constructor(columns, pageSize, rows = []) {
    this.columns = columns;
    this.pageSize = pageSize;
    for (const column of columns) {
      const button = createLinkButton(column.title, () => this.#toggleSort(column));
      this.#header.append(
        createElement("th", { className: column.isNumeric ? "numeric" : "" }, button),
      );
    }
    const table = createElement("table", {}, createElement("thead", {}, this.#header), this.#body);
    this.element = createElement(
      "div",
      {},
      createElement("div", { className: "table-viewport" }, table),
      this.#pager,
    );
    this.setRows(rows);
  }

  /** Returns the rows of all pages, in the order shown. */
  getRows() {
    return this.#rows;
  }

  /** @param {Row[]} rows */
  setRows(rows) {
    const column = this.#sortColumn;
    this.#rows =
      column === undefined
        ? rows
        : rows
            .map((row) => ({ row, key: column.getSortKey(row) }))
            .sort(
              (first, second) =>
                this.#sortDirection *
                (Number(first.key > second.key) - Number(first.key < second.key)),
            )
            .map((entry) => entry.row);
    this.#showPage(this.#pageIndex);
  }

  /** @param {Column<Row>} column */
  #toggleSort(column) {
    const initialDirection = column.isNumeric ? -1 : 1;
    this.#sortDirection = column === this.#sortColumn ? -this.#sortDirection : initialDirection;
    this.#sortColumn = column;
    this.#pageIndex = 0;
    const order = this.#sortDirection > 0 ? "ascending" : "descending";
    this.columns.forEach((other, index) => {
      this.#header.cells[index].ariaSort = other === column ? order : null;
    });
    this.setRows(this.#rows);
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const pageCount = Math.ceil(this.#rows.length / this.pageSize);
    this.#pageIndex = Math.max(0, Math.min(pageIndex, pageCount - 1));
    const startIndex = this.#pageIndex * this.pageSize;
    const rows = this.#rows.slice(startIndex, startIndex + this.pageSize);
    updateChildren(
      this.#body,
      rows.map((row) => this.#renderRow(row)),
    );
    this.#pager.hidden = pageCount === 1;
    this.#range.textContent =
      pageCount === 0
        ? "No rows"
        : `${formatCount(startIndex + 1)}–${formatCount(startIndex + rows.length)} of ${formatCount(this.#rows.length)}`;
    // A disabled button would lose the keyboard focus.
    this.#previousButton.ariaDisabled = String(this.#pageIndex === 0);
    this.#nextButton.ariaDisabled = String(this.#pageIndex >= pageCount - 1);
    this.#previousButton.hidden = this.#nextButton.hidden = pageCount === 0;
  }

  /** @param {Row} row */
  #renderRow(row) {
    const cells = this.columns.map((column) => {
      const cell = createElement(
        "td",
        { className: column.isNumeric ? "numeric" : "" },
        column.renderCell(row),
      );
      cell.dataset.title = column.title;
      return cell;
    });
    return createElement("tr", {}, ...cells);
  }
}
