package com.rubicell.dispatch.market;

import com.rubicell.dispatch.fleet.UncontrolledHomes;
import com.rubicell.dispatch.schedule.Profile;
import com.rubicell.model.dispatch.Span;
import java.util.Arrays;
import java.util.List;

/**
 * What a region is expected to output without an instruction.
 *
 * @param importedSegments disjoint profiles of two points, in order of time
 * @param measuredWatts the output at all other times
 */
public record RegionBaseline(List<Profile> importedSegments, long measuredWatts) {
  public static final RegionBaseline ZERO = new RegionBaseline(List.of(), 0);

  public long computeWatts(long timeMillis) {
    for (Profile segment : importedSegments) {
      if (segment.getSpan().contains(timeMillis)) {
        return segment.computeWatts(timeMillis);
      }
    }
    return measuredWatts;
  }

  /** Returns the part that moves the energy of the other batteries than those of {@code homes}. */
  public RegionBaseline deductHomes(UncontrolledHomes homes) {
    if (homes.count() == 0) {
      return this;
    }
    return new RegionBaseline(
        importedSegments.stream()
            .map(
                segment ->
                    new Profile(
                        segment.startMillis(),
                        segment.offsetsMillis(),
                        Arrays.stream(segment.watts())
                            .map(watts -> watts - homes.computeShareWatts(watts))
                            .toArray()))
            .toList(),
        measuredWatts == 0 ? 0 : measuredWatts - homes.ownUseWatts());
  }

  public long computeMeanWatts(Span span) {
    long millis = span.endMillis() - span.startMillis();
    long wattMillis = measuredWatts * millis;
    for (Profile segment : importedSegments) {
      long fromMillis = Math.max(span.startMillis(), segment.startMillis());
      long toMillis = Math.min(span.endMillis(), segment.getEndMillis());
      if (fromMillis < toMillis) {
        long middleWatts = segment.computeWatts((fromMillis + toMillis) / 2);
        wattMillis += (middleWatts - measuredWatts) * (toMillis - fromMillis);
      }
    }
    return wattMillis / millis;
  }

  /** Returns the baseline at each point of a profile. The last point has that just before it. */
  public long[] listWatts(Profile profile) {
    long[] watts = new long[profile.watts().length];
    for (int point = 0; point < watts.length; point++) {
      long timeMillis = profile.startMillis() + profile.offsetsMillis()[point];
      watts[point] = computeWatts(Math.min(timeMillis, profile.getEndMillis() - 1));
    }
    return watts;
  }
}
