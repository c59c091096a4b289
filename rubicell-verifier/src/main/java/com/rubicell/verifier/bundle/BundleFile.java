package com.rubicell.verifier.bundle;

/** One file of a bundle, and the file of a settler's store that has the same bytes. */
public record BundleFile(String bundlePath, String storePath) {}
