/** Deterministic replay of sealed journal ranges. Settlers and verifiers share it. */
package com.rubicell.settlement;
