package com.rubicell.verifier;

/** Ends a command's process. {@code System.out} reports a failed write only when it is asked. */
public final class ProcessExit {
  /** {@code EX_IOERR} of sysexits.h, since the statuses 1 to 3 report outcomes. */
  private static final int OUTPUT_ERROR_STATUS = 74;

  private ProcessExit() {}

  /** Exits with {@code status}, or with 74 in place of 0 if standard output is incomplete. */
  public static void exitProcess(int status) {
    boolean hasOutputError = System.out.checkError();
    if (hasOutputError) {
      System.err.println(
          "rubicell: cannot write standard output; it is incomplete, although the command ran");
    }
    System.exit(hasOutputError && status == 0 ? OUTPUT_ERROR_STATUS : status);
  }
}
