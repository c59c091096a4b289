package com.rubicell.model.csv;

/** An invalid CSV file. The message names the file and each invalid line, column and value. */
public final class CsvException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  CsvException(String message) {
    super(message);
  }
}
