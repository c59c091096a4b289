/** Fuzz targets for the parsers and decoders. No distribution contains them. */
package com.rubicell.fuzz;
