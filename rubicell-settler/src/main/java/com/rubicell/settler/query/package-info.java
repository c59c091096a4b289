/** Serves a settler's statements and files to api nodes. */
package com.rubicell.settler.query;
