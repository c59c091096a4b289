package com.rubicell.model.dispatch;

import java.util.List;

/**
 * Records that each region's newest setpoints, and all later ones, obey the restrictions that were
 * added up to the entry {@code lastIndex}.
 *
 * @param guaranteedMillis the time at which the lease of any older setpoint has ended
 * @param atRisk the bookings that those restrictions leave short of power or energy
 */
public record RestrictionGuarantee(
    long lastIndex, long guaranteedMillis, List<EnergyDeficit> atRisk) implements DispatchEntry {}
