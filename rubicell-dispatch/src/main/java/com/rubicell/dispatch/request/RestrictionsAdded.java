package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * The answer to an addition of restrictions, once all are guaranteed.
 *
 * @param index the last entry that added one of them
 * @param addedCount those that no earlier request had added
 * @param guaranteedMillis for each, in order, the time from which batteries are sure to obey it
 */
@Since(6)
public record RestrictionsAdded(
    long index, int addedCount, long[] guaranteedMillis, List<EnergyDeficit> atRisk, IdTable ids)
    implements DispatchReply.CommandResult {}
