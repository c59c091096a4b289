/** The offline verifier of statements. */
package com.rubicell.verifier;
