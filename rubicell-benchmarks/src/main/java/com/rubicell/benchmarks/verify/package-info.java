/** Compares verification with DuckDB and Parquet. */
package com.rubicell.benchmarks.verify;
