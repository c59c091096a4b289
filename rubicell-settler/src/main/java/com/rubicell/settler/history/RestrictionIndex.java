package com.rubicell.settler.history;

import com.rubicell.model.statement.StatementJson;
import com.rubicell.protocol.Digest;
import com.rubicell.protocol.NodeId;
import com.rubicell.settler.archive.FileSource;
import com.rubicell.settler.archive.ListableSource;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One settler's list of the restrictions that it has archived after the last archived seal. It
 * shows a restore which objects are lost.
 */
record RestrictionIndex(List<Item> items) {
  /** The restriction in dispatch entry {@code entryIndex}, at {@code position} after its seal. */
  record Item(long sealNumber, int position, long entryIndex) {}

  /** {@code sha256} covers the JSON of {@code index}. */
  record Document(String sha256, RestrictionIndex index) {}

  static String formatPath(int epoch, NodeId settler) {
    return "restrictions/" + epoch + "-" + settler + ".index";
  }

  static String formatEntryPath(int epoch, long sealNumber, int position) {
    return "restrictions/" + epoch + "-" + sealNumber + "-" + position + ".entry";
  }

  /** Returns the stored objects that follow the seal {@code firstSealNumber}. */
  static List<String> listEntryPaths(ListableSource archive, int epoch, long firstSealNumber)
      throws IOException {
    Pattern pattern = Pattern.compile(epoch + "-([0-9]{1,18})-[0-9]+\\.entry");
    return archive.listNames("restrictions/", epoch + "-").stream()
        .map(pattern::matcher)
        .filter(matcher -> matcher.matches() && Long.parseLong(matcher.group(1)) >= firstSealNumber)
        .map(matcher -> "restrictions/" + matcher.group())
        .toList();
  }

  /** Returns an empty index if the object is absent or damaged. */
  static RestrictionIndex readIndex(FileSource archive, int epoch, NodeId settler)
      throws IOException {
    byte[] json = archive.readFile(formatPath(epoch, settler)).orElse(new byte[0]);
    try {
      RestrictionIndex index = StatementJson.decodeValue(json, Document.class).index();
      return Arrays.equals(index.encodeDocument(), json) ? index : new RestrictionIndex(List.of());
    } catch (IOException _) {
      return new RestrictionIndex(List.of());
    }
  }

  byte[] encodeDocument() throws IOException {
    return StatementJson.encodeValue(
        new Document(Digest.compute(StatementJson.encodeValue(this)).toHex(), this));
  }
}
