package com.rubicell.node.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The configured and the active mounts of a machine, as two files in the format of fstab(5). */
record MountTable(Path configuredFile, Path activeFile) {
  static final MountTable SYSTEM =
      new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

  /** Returns whether the absolute {@code path} is below a configured mount that is not active. */
  boolean isUnmounted(Path path) throws IOException {
    Path realPath = resolveLinks(path);
    List<String> inactivePoints = readMountPoints(configuredFile);
    List<String> activePoints = readMountPoints(activeFile);
    inactivePoints.removeAll(activePoints); // Resolving an active network mount may block.
    inactivePoints.replaceAll(MountTable::resolveMountPoint);
    inactivePoints.removeAll(activePoints);
    inactivePoints.remove("/"); // A chroot does not list its root as active.
    return Files.exists(activeFile)
        && inactivePoints.stream().anyMatch(point -> (realPath + "/").startsWith(point));
  }

  /** The kernel lists real paths, but a configured {@code point} may be below a link. */
  private static String resolveMountPoint(String point) {
    try {
      return point.startsWith("/") ? appendSlash(resolveLinks(Path.of(point)).toString()) : point;
    } catch (IOException | InvalidPathException _) {
      return point; // An unrelated mount must not fail the command.
    }
  }

  private static String appendSlash(String path) {
    return (path + "/").replaceAll("/+", "/");
  }

  private static Path resolveLinks(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path)
        ? path.toRealPath()
        : resolveLinks(parent).resolve(parent.relativize(path));
  }

  /** Each result ends with one slash. */
  private static List<String> readMountPoints(Path file) throws IOException {
    var points = new ArrayList<String>();
    if (Files.isReadable(file)) {
      for (String line :
          new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList()) {
        String[] fields = line.strip().split("\\s+", -1);
        if (fields.length > 1 && !fields[0].startsWith("#")) {
          points.add(appendSlash(fields[1].replace("\\040", " ")));
        }
      }
    }
    return points;
  }
}
