package com.rubicell.consensus;

import com.rubicell.protocol.NodeId;
import java.util.List;
import java.util.OptionalInt;

/**
 * How one node reaches the replicas of a journal. A slow replica does not lengthen another node's
 * round trip to a majority, so a long one points to the host of the node that measured it.
 *
 * @param roundTripMillis the latest time to hear from a majority; empty if none answers
 * @param isSlow whether that time has exceeded five twelfths of the election timeout for a second
 */
public record LinkHealth(
    OptionalInt roundTripMillis, boolean isSlow, List<NodeId> unreachableReplicas) {}
