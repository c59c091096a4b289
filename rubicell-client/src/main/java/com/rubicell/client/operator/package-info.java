/** The operator API's client, with ordered and repeated submission. */
package com.rubicell.client.operator;
