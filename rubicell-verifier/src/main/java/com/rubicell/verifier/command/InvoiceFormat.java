package com.rubicell.verifier.command;

import com.rubicell.settlement.Money;
import com.rubicell.settlement.statement.CanonicalJson;
import com.rubicell.settlement.statement.Invoice;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** The forms in which an invoice is printed. */
public enum InvoiceFormat {
  TABLE,
  CSV,
  JSON;

  public void printInvoice(Invoice invoice, PrintWriter output) {
    var table =
        new Table(
            "settlement_date",
            "region_id",
            "period_count",
            "net_pence",
            "previous_pence",
            "adjustment_pence");
    for (Invoice.Row row : invoice.rows()) {
      table.addRow(
          row.settlementDate(),
          row.regionId(),
          row.periodCount(),
          row.netPence(),
          row.previousPence(),
          row.adjustmentPence());
    }
    switch (this) {
      case TABLE -> {
        table.printAligned(output);
        output.printf(
            "Total: net %s, previously %s, adjustments %s.%n",
            Money.formatPence(invoice.netPence()),
            Money.formatPence(invoice.previousPence()),
            Money.formatPence(invoice.adjustmentPence()));
      }
      case CSV -> table.printCsv(output);
      case JSON ->
          output.println(new String(CanonicalJson.encodeValue(invoice), StandardCharsets.UTF_8));
    }
    output.flush();
  }
}
