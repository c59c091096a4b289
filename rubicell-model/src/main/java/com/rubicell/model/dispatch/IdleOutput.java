package com.rubicell.model.dispatch;

import com.rubicell.model.dispatch.MeasuredBaseline.Measurement;
import com.rubicell.protocol.Since;
import java.util.List;

/**
 * The last measurements of regions without an instruction, from which a later leader derives their
 * baselines. Settlement ignores it.
 *
 * @param regions each with its mean output less the own use that had been transferred to the
 *     region, so that it stays valid when batteries join or leave
 */
@Since(7)
public record IdleOutput(List<Measurement> regions) implements DispatchEntry {}
