package com.rubicell.audit;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options with which {@code audit} compares its checkpoints with other parties'. */
final class ExchangeOptions {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Serve this audit's cosigned checkpoint over HTTP, for others' --peer.")
  String listenAddress = "";

  @Option(
      names = "--peer",
      arity = "2",
      hideParamSyntax = true,
      paramLabel = "URL KEY",
      description = "Another audit, and the content of its cosigner.vkey. Repeatable.")
  List<String> peerArguments = new ArrayList<>();

  @Option(
      names = "--witness",
      arity = "2",
      hideParamSyntax = true,
      paramLabel = "URL KEY",
      description = "A C2SP witness that must cosign, and its verifier key. Repeatable.")
  List<String> witnessArguments = new ArrayList<>();

  @Option(
      names = "--peer-checkpoint",
      paramLabel = "FILE",
      description = "A copy of another party's checkpoint.txt, which you keep current. Repeatable.")
  List<Path> peerCheckpointFiles = new ArrayList<>();
}
