package com.rubicell.node.scheduling;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The CPUs of one process. An empty set imposes no restriction.
 *
 * @param dedicatedCpus for {@link ThreadClass#CRITICAL} threads; if empty, they use the shared CPUs
 * @param sharedCpus for {@link ThreadClass#URGENT} and {@link ThreadClass#BATCH} threads
 */
public record CpuAssignment(BitSet dedicatedCpus, BitSet sharedCpus) {
  static final int MAX_CPU_COUNT = 4096;

  private static final String DEDICATED_PROPERTY = "rubicell.cpus.dedicated";
  private static final String SHARED_PROPERTY = "rubicell.cpus.shared";
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");

  public static CpuAssignment createUnrestricted() {
    return new CpuAssignment(new BitSet(), new BitSet());
  }

  public static CpuAssignment readSystemProperties() {
    return new CpuAssignment(
        parseCpuList(DEDICATED_PROPERTY, System.getProperty(DEDICATED_PROPERTY, "")),
        parseCpuList(SHARED_PROPERTY, System.getProperty(SHARED_PROPERTY, "")));
  }

  /** Returns a copy whose dedicated CPUs are {@code count} shared ones, from {@code firstIndex}. */
  public CpuAssignment dedicateSharedCpus(int firstIndex, int count) {
    var selected = new BitSet();
    sharedCpus.stream().skip(firstIndex).limit(count).forEach(selected::set);
    return new CpuAssignment(selected, sharedCpus);
  }

  /** Returns the options from which {@link #readSystemProperties} restores this assignment. */
  public List<String> toJvmOptions() {
    return List.of(
        formatOption(DEDICATED_PROPERTY, dedicatedCpus), formatOption(SHARED_PROPERTY, sharedCpus));
  }

  static BitSet parseCpuList(String property, String text) {
    BitSet cpus = new BitSet();
    for (String range : text.isBlank() ? new String[0] : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(range.strip());
      boolean isRange = matcher.matches();
      int firstCpu = isRange ? Integer.parseInt(matcher.group(1)) : 0;
      int lastCpu =
          isRange && matcher.group(2) != null ? Integer.parseInt(matcher.group(2)) : firstCpu;
      if (!isRange || lastCpu < firstCpu || lastCpu >= MAX_CPU_COUNT) {
        throw new IllegalArgumentException(
            property
                + " must list CPUs below "
                + MAX_CPU_COUNT
                + ", such as 2,4-7, but was '"
                + text
                + "'");
      }
      cpus.set(firstCpu, lastCpu + 1);
    }
    return cpus;
  }

  private static String formatOption(String property, BitSet cpus) {
    return cpus.stream()
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(",", "-D" + property + "=", ""));
  }
}
