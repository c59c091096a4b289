package com.rubicell.model.dispatch;

/** Records that the cluster was restored from its archive. A cluster starts in epoch 1. */
public record EpochChange(int epoch) implements DispatchEntry {}
