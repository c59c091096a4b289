/**
 * Floating-point solvers with integer interfaces. Their results are approximate, so a caller
 * verifies them in integers, and no replicated state or statement is computed from them.
 */
package com.rubicell.numeric;
