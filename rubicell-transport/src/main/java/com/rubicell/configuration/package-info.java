/** The cluster's configuration file and topology. */
package com.rubicell.configuration;
