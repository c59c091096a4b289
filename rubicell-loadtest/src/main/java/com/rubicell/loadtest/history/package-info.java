/** Records of what simulated clients sent and received. */
package com.rubicell.loadtest.history;
