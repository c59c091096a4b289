package com.rubicell.model.battery;

/** A reusable setpoint, so that sending or holding one allocates nothing. */
public final class MutableSetpoint implements SetpointView {
  private final int[] pointOffsetsMillis = new int[MAX_POINT_COUNT];
  private final int[] pointWatts = new int[MAX_POINT_COUNT];
  private long bootId;
  private int epoch;
  private long setpointIndex;
  private long instructionIndex;
  private long applyByUptimeMillis;
  private long holdUntilUptimeMillis;
  private long startUptimeMillis;
  private int pointCount;
  public boolean defer;

  public boolean mayDefer() {
    return defer;
  }

  /** Sets the journal entries that the setpoint comes from. */
  public void setSource(int epoch, long setpointIndex, long instructionIndex) {
    this.epoch = epoch;
    this.setpointIndex = setpointIndex;
    this.instructionIndex = instructionIndex;
  }

  /** Sets the times, which are uptimes of the boot {@code bootId}. */
  public void setTimes(
      long bootId, long startUptimeMillis, long applyByUptimeMillis, long holdUntilUptimeMillis) {
    this.bootId = bootId;
    this.startUptimeMillis = startUptimeMillis;
    this.applyByUptimeMillis = applyByUptimeMillis;
    this.holdUntilUptimeMillis = holdUntilUptimeMillis;
  }

  /** Sets a profile point and makes it the last one. Set points in ascending order. */
  public void setPoint(int pointIndex, int offsetMillis, int watts) {
    pointOffsetsMillis[pointIndex] = offsetMillis;
    pointWatts[pointIndex] = watts;
    pointCount = pointIndex + 1;
  }

  public void copyFrom(SetpointView source) {
    setSource(source.epoch(), source.setpointIndex(), source.instructionIndex());
    setTimes(
        source.bootId(),
        source.startUptimeMillis(),
        source.applyByUptimeMillis(),
        source.holdUntilUptimeMillis());
    for (int point = 0; point < source.pointCount(); point++) {
      setPoint(point, source.pointOffsetMillis(point), source.pointWatts(point));
    }
  }

  @Override
  public long bootId() {
    return bootId;
  }

  @Override
  public int epoch() {
    return epoch;
  }

  @Override
  public long setpointIndex() {
    return setpointIndex;
  }

  @Override
  public long instructionIndex() {
    return instructionIndex;
  }

  @Override
  public long applyByUptimeMillis() {
    return applyByUptimeMillis;
  }

  @Override
  public long holdUntilUptimeMillis() {
    return holdUntilUptimeMillis;
  }

  @Override
  public long startUptimeMillis() {
    return startUptimeMillis;
  }

  @Override
  public int pointCount() {
    return pointCount;
  }

  @Override
  public int pointOffsetMillis(int pointIndex) {
    return pointOffsetsMillis[pointIndex];
  }

  @Override
  public int pointWatts(int pointIndex) {
    return pointWatts[pointIndex];
  }
}
