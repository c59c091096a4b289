package com.rubicell.model.dispatch;

/**
 * A ruleset in force from {@code effectivePeriod}. For all but the first, that period begins after
 * the entry's time.
 */
public record RulesetEntry(String caller, long effectivePeriod, byte[] canonicalJson)
    implements DispatchEntry {}
