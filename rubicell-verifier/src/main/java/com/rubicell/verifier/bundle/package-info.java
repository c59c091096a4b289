/** A bundle's manifest and files. */
package com.rubicell.verifier.bundle;
