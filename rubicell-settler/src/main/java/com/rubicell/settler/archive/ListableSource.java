package com.rubicell.settler.archive;

import java.io.IOException;
import java.util.List;

/** A source whose files can be found without knowing their names. */
public interface ListableSource extends FileSource {
  /**
   * Returns the names of the files and subdirectories in {@code directory} that sort after {@code
   * afterName}, in any order. A subdirectory of that very name may be included.
   *
   * @param directory ends with {@code /}, and need not exist
   */
  List<String> listNames(String directory, String afterName) throws IOException;
}
