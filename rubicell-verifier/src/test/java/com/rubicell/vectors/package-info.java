/** Generates golden vectors and synthetic periods. No distribution contains it. */
package com.rubicell.vectors;
