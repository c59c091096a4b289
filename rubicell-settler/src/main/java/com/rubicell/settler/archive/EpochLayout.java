package com.rubicell.settler.archive;

import com.rubicell.configuration.ClusterConfiguration;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Says which epoch's directory holds each seal of one history. A restore reuses seal numbers, so
 * the seals from its first one are under {@code epochs/EPOCH/}. Those before every start are at the
 * archive's root. See journal/archive-identity.md.
 *
 * @param starts ascending in both epoch and seal
 */
public record EpochLayout(List<Start> starts) {
  public static final EpochLayout ROOT = new EpochLayout(List.of());

  /** Every other object is named by its digest, or by its epoch. */
  private static final Pattern PATH_OF_SEAL =
      Pattern.compile("(?:seals|manifests|snapshots)/([0-9]{1,18})[-./]");

  /** The restore to {@code epoch} continued the history at {@code firstSeal}. */
  public record Start(int epoch, long firstSeal) {
    private String formatDirectory() {
      return "epochs/" + epoch + "/";
    }
  }

  public static EpochLayout fromConfiguration(ClusterConfiguration configuration) {
    return new EpochLayout(
        configuration.getEpochFirstSeals().stream()
            .map(text -> text.split(":", 2))
            .map(parts -> new Start(Integer.parseInt(parts[0]), Long.parseLong(parts[1])))
            .toList());
  }

  /** Returns the value of {@code cluster.epoch_first_seals}. */
  public List<String> formatStarts() {
    return starts.stream().map(start -> start.epoch() + ":" + start.firstSeal()).toList();
  }

  /** Returns the layout after a restore, which keeps only the seals below {@code firstSeal}. */
  public EpochLayout addEpoch(int epoch, long firstSeal) {
    return new EpochLayout(
        Stream.concat(
                starts.stream().filter(start -> start.firstSeal() < firstSeal),
                Stream.of(new Start(epoch, firstSeal)))
            .toList());
  }

  /** Returns the epoch of the last start, or 0. */
  public int findLastEpoch() {
    return starts.isEmpty() ? 0 : starts.getLast().epoch();
  }

  /** Returns where the archive keeps {@code path}, which is a path in a settler's directory. */
  public String mapPath(String path) {
    Matcher matcher = PATH_OF_SEAL.matcher(path);
    long sealNumber = matcher.lookingAt() ? Long.parseLong(matcher.group(1)) : 0;
    return starts.reversed().stream()
        .filter(start -> start.firstSeal() <= sealNumber)
        .findFirst()
        .map(start -> start.formatDirectory() + path)
        .orElse(path);
  }

  /** Returns this history's files in {@code archive}, by their paths in a settler's directory. */
  public ListableSource createView(ListableSource archive) {
    return new View(this, archive);
  }

  private record View(EpochLayout layout, ListableSource archive) implements ListableSource {
    @Override
    public Optional<InputStream> openFile(String path) throws IOException {
      return archive.openFile(layout.mapPath(path));
    }

    @Override
    public List<String> listNames(String directory, String afterName) throws IOException {
      var names = new ArrayList<String>();
      for (String root :
          Stream.concat(Stream.of(""), layout.starts.stream().map(Start::formatDirectory))
              .toList()) {
        for (String name : archive.listNames(root + directory, afterName)) {
          // The separator completes the path of a seal's subdirectory.
          String path = directory + name + "/";
          if (layout.mapPath(path).equals(root + path)) {
            names.add(name);
          }
        }
      }
      return names;
    }

    @Override
    public String toString() {
      return archive.toString();
    }
  }
}
