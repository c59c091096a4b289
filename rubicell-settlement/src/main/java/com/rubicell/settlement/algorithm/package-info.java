/** The frozen pricing algorithms that rulesets name. */
package com.rubicell.settlement.algorithm;
