/** The api node's endpoints, with their request parsers and response formatters. */
package com.rubicell.api.route;
