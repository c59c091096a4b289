/** Downloads statements and bundles from api nodes. */
package com.rubicell.client.statement;
