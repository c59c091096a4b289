package com.rubicell.model.dispatch;

import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/**
 * Excludes batteries from dispatch at once, and until {@code untilMillis} if that is present. A
 * restore may repeat it without a battery's enrolment, and it then applies when that id is
 * enrolled.
 */
@Since(3)
public record ExclusionById(String caller, List<String> batteryIds, Optional<Long> untilMillis)
    implements DispatchEntry {}
