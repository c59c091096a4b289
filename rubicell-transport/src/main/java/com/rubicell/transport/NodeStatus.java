package com.rubicell.transport;

import java.util.Map;

/**
 * What a node reports on {@code /status} and {@code /readyz}.
 *
 * @param ready whether the node is doing its job now
 * @param details snake-case keys with values that Jackson can write; a replica gives at least
 *     {@code role} ("leader" on the leader), {@code term} and {@code commit_index}
 */
public record NodeStatus(boolean ready, Map<String, ?> details) {}
