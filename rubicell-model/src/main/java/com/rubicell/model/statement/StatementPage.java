package com.rubicell.model.statement;

import java.util.List;

/**
 * All revisions of consecutive periods, in ascending order.
 *
 * @param truncated whether later periods in the requested span are on another page
 */
public record StatementPage(List<StatementSummary> statements, boolean truncated) {}
