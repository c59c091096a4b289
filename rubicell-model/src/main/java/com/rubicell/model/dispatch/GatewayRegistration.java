package com.rubicell.model.dispatch;

/**
 * Adds a gateway incarnation to those that the acknowledgement barrier waits for, or removes it.
 */
public record GatewayRegistration(int gatewayIndex, long incarnation, boolean registered)
    implements DispatchEntry {}
