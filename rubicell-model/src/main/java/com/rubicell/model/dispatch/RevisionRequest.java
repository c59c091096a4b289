package com.rubicell.model.dispatch;

/** Asks for a seal that also revises periods over a day old. */
public record RevisionRequest(String caller) implements DispatchEntry {}
