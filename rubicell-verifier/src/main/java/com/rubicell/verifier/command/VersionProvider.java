package com.rubicell.verifier.command;

import com.rubicell.protocol.Release;
import picocli.CommandLine.IVersionProvider;

/** The answer to {@code --version}. */
public final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {"${ROOT-COMMAND-NAME} " + Release.describeBuild()};
  }
}
