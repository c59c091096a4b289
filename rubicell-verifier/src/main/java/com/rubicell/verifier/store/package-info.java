/** Files that hold sealed journal ranges. */
package com.rubicell.verifier.store;
