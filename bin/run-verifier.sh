# shellcheck shell=bash
# Sourced by the launchers of verify and explain. journal/verify-speed.md has the gain of each option.

# Succeeds if an argument is a directory with a payload file that is large enough to train the compiler.
has_large_bundle() {
  local argument
  for argument in "$@"; do
    [[ -d $argument && -n $(find "$argument/" -name '*.payloads' -size +65536k -print -quit 2>/dev/null) ]] && return 0
  done
  return 1
}

# Usage: run_verifier LIBRARY_DIRECTORY ARGUMENT...
run_verifier() {
  local library_directory=$1 class_path cache_file status=0
  shift
  # The jars of the replay come first, so that it starts before the others are opened.
  class_path=$(printf '%s:' "$library_directory"/{rubicell-,jackson-,fastutil-,picocli-}*.jar)$library_directory/'*'
  local java=("$JAVA_HOME/bin/java" -cp "$class_path" "-Drubicell.commandName=${0##*/}" "-Xlog:cds*=off,aot*=off"
    -XX:+UseParallelGC -Xms640m -Xmn256m -XX:+AlwaysTenure -XX:SurvivorRatio=100
    -XX:FreqInlineSize=80 -XX:InlineSmallCode=800)

  # An AOT cache holds loaded classes and method profiles. It is valid for one JDK and one build.
  # JDK 25.0.3 uses it even after a jar has changed. Release jars have a fixed mtime, so their ctime is compared.
  cache_file=$library_directory/verifier-$(cksum <"$JAVA_HOME/release" | cut -d ' ' -f 1).aot
  if [[ -f $cache_file && -z $(find "$library_directory" -name '*.jar' -cnewer "$cache_file" -print -quit) ]]; then
    java+=("-XX:AOTCache=$cache_file")
  elif [[ ${1:-} == verify && -w $library_directory ]] && has_large_bundle "$@"; then
    training_directory=$(mktemp -d "$cache_file.XXXXXX")
    trap 'rm -rf "$training_directory"' EXIT
    java+=("-XX:AOTConfiguration=$training_directory/configuration" -XX:+UnlockDiagnosticVMOptions -XX:-DisplayVMOutput)
    "${java[@]}" -XX:AOTMode=record com.rubicell.verifier.VerifierMain "$@" || status=$?
    if [ "$status" -eq 0 ]; then
      echo "Saving this run's profile for faster verification (once per build)..." >&2
      "${java[@]}" -XX:AOTMode=create "-XX:AOTCache=$training_directory/cache" >&2 &&
        mv -f "$training_directory/cache" "$cache_file"
    fi
    exit "$status"
  fi
  exec "${java[@]}" com.rubicell.verifier.VerifierMain "$@"
}
