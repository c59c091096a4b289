package com.rubicell.dispatch.request;

import com.rubicell.model.dispatch.Restriction;
import java.util.Optional;

/**
 * A committed restriction, as the API shows it.
 *
 * @param restriction its values, in which {@code batteryIds} may be only the first of {@code
 *     batteryCount}
 * @param endMillis its own end, or the earlier time at which it was ended
 */
public record RestrictionSummary(
    Restriction restriction,
    int batteryCount,
    String caller,
    long index,
    long startMillis,
    long endMillis,
    Optional<Long> guaranteedMillis) {}
