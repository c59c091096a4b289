package com.rubicell.model.dispatch;

/** Removes the ruleset with {@code effectivePeriod}, which begins after the entry's time. */
public record RulesetWithdrawal(String caller, long effectivePeriod) implements DispatchEntry {}
