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

/** @param {boolean} hasQuorum */
export function describeEmptyTable(hasQuorum) {
  return hasQuorum ? "No rows" : "Not known without a quorum";
}

/**
 * What the user has chosen. `sort` is a column's position from 1, negative if descending, or 0.
 * @typedef {{sort: number, page: number}} TableState
 */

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
  /** Shown in place of the rows while there are none. */
  emptyText = describeEmptyTable(true);
  /** @type {((state: TableState) => void) | undefined} */
  onchange;
  #header = createElement("tr", {});
  #body = createElement("tbody", {});
  #range = createSpan("muted");
  #previousButton = createElement("button", { onclick: () => this.#changePage(-1) }, "Previous");
  #nextButton = createElement("button", { onclick: () => this.#changePage(1) }, "Next");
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

  /** @returns {TableState} */
  getState() {
    const position = this.#sortColumn ? this.columns.indexOf(this.#sortColumn) + 1 : 0;
    return { sort: position * this.#sortDirection, page: this.#pageIndex };
  }

  /** @param {TableState} state */
  setState({ sort, page }) {
    this.#sortColumn = this.columns[Math.abs(sort) - 1];
    this.#sortDirection = sort < 0 ? -1 : 1;
    this.#pageIndex = page;
    const order = sort > 0 ? "ascending" : "descending";
    this.columns.forEach((column, index) => {
      this.#header.cells[index].ariaSort = column === this.#sortColumn ? order : null;
    });
    this.setRows(this.#rows);
  }

  /** @param {Column<Row>} column */
  #toggleSort(column) {
    const initialDirection = column.isNumeric ? -1 : 1;
    const direction = column === this.#sortColumn ? -this.#sortDirection : initialDirection;
    this.setState({ sort: direction * (this.columns.indexOf(column) + 1), page: 0 });
    this.onchange?.(this.getState());
  }

  /** @param {1 | -1} step */
  #changePage(step) {
    this.#showPage(this.#pageIndex + step);
    this.onchange?.(this.getState());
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
        ? this.emptyText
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
