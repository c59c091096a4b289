/** A settler's access to the archive, in a directory or in S3. */
package com.rubicell.settler.archive;
