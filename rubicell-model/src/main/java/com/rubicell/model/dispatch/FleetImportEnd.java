package com.rubicell.model.dispatch;

/**
 * Records that every staged row of a fleet import has its entry. It has no effect on settlement.
 */
public record FleetImportEnd(long importId) implements DispatchEntry {}
