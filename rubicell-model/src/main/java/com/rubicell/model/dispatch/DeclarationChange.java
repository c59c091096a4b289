package com.rubicell.model.dispatch;

/**
 * The declarations of some regions have changed, for half hours in {@code span}.
 *
 * @param regionBitmap a little-endian bitmap over region indexes, which may be empty
 * @param untilMillis until when any leader reports further changes
 */
public record DeclarationChange(byte[] regionBitmap, Span span, long untilMillis)
    implements DispatchEntry {}
