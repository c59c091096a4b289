# shellcheck shell=bash
# Sourced by the launchers of verify and explain. journal/verify-speed.md has the gain of each option.

# Usage: run_verifier LIBRARY_DIRECTORY ARGUMENT...
run_verifier() {
  local library_directory=$1 class_path
  shift
  # The jars of the replay come first, so that it starts before the others are opened.
  printf -v class_path '%s:' "$library_directory"/rubicell-{verifier,settlement,model,protocol,journal,attestation}-*.jar \
    "$library_directory"/{jackson-,fastutil-,picocli-,bcprov-}*.jar
  local options=("-Drubicell.commandName=${0##*/}" -XX:-UsePerfData
    -XX:+UseParallelGC -Xms640m -Xmn128m -XX:+AlwaysTenure -XX:SurvivorRatio=100
    -XX:FreqInlineSize=80 -XX:InlineSmallCode=800 -XX:+OptimizeFill
    # Threads contend for a method's counters until its last compilation, so that comes early.
    -XX:Tier3InvocationThreshold=60 -XX:Tier3MinInvocationThreshold=30 -XX:Tier3CompileThreshold=500
    -XX:Tier3BackEdgeThreshold=2000
    -XX:Tier4InvocationThreshold=1000 -XX:Tier4MinInvocationThreshold=100 -XX:Tier4CompileThreshold=4000
    -XX:+UnlockDiagnosticVMOptions -XX:-DisplayVMOutput
    # They contend for the counters of call sites too. A later JDK may drop these diagnostic options.
    -XX:+IgnoreUnrecognizedVMOptions
    -XX:-C1ProfileCalls -XX:-C1ProfileVirtualCalls -XX:-C1ProfileInlinedCalls -XX:-C1ProfileCheckcasts
    "-XX:CompilerDirectivesFile=${BASH_SOURCE[0]%/*}/verifier-directives.txt")
  exec "$JAVA_HOME/bin/java" -cp "$class_path$library_directory/*" "${options[@]}" com.rubicell.verifier.VerifierMain "$@"
}
