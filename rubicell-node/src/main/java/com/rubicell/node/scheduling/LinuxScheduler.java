package com.rubicell.node.scheduling;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Optional;

/**
 * The scheduler's system calls that need no privilege. A setter's failure is ignored: the thread
 * may have ended, and only latency depends on it.
 */
final class LinuxScheduler {
  static final int SCHED_OTHER = 0;
  static final int SCHED_BATCH = 3;
  static final int SCHED_IDLE = 5;

  /** The number of sched_setattr, which glibc wraps only from 2.41. sched_getattr has the next. */
  private static final Map<String, Long> SETATTR_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

  // The first version of struct sched_attr.
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;

  private final long setattrNumber;
  private final MethodHandle systemCall = linkSystemCall();

  private LinuxScheduler(long setattrNumber) {
    this.setattrNumber = setattrNumber;
  }

  /** Returns nothing on another operating system or architecture. */
  static Optional<LinuxScheduler> findScheduler() {
    return Optional.ofNullable(SETATTR_NUMBERS.get(System.getProperty("os.arch")))
        .filter(_ -> "Linux".equals(System.getProperty("os.name")))
        .map(LinuxScheduler::new);
  }

  /** Leaves a higher nice value, and a policy such as real time, as the administrator set them. */
  void setPolicy(long threadId, ThreadClass threadClass) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      int result = callKernel(setattrNumber + 1, threadId, attributes, ATTRIBUTE_BYTES, 0L);
      int policy = attributes.get(JAVA_INT, POLICY_OFFSET);
      if (result == 0 && (policy == SCHED_OTHER || policy == SCHED_BATCH)) {
        attributes.set(JAVA_INT, POLICY_OFFSET, threadClass.policy);
        attributes.set(
            JAVA_INT,
            NICE_OFFSET,
            Math.max(threadClass.minNice, attributes.get(JAVA_INT, NICE_OFFSET)));
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, threadClass.sliceNanos);
        callKernel(setattrNumber, threadId, attributes, 0L, 0L);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSystemCall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }

  private int callKernel(Object... arguments) {
    try {
      return (int) systemCall.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make system call " + arguments[0], e);
    }
  }
}
