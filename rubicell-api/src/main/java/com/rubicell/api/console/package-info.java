/** The api node's web console: login, static assets and the data of each view. */
package com.rubicell.api.console;
