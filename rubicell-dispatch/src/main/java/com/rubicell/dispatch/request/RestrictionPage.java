package com.rubicell.dispatch.request;

import com.rubicell.protocol.Since;
import java.util.List;
import java.util.Optional;

/**
 * Restrictions in order of their ids, at journal time {@code timeMillis}.
 *
 * @param nextAfterId where the search must continue, if it has not reached the last
 */
@Since(6)
public record RestrictionPage(
    long timeMillis, List<RestrictionSummary> restrictions, Optional<String> nextAfterId)
    implements DispatchReply {}
