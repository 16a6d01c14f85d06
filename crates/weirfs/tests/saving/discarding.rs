//! What a 0 from `weir down --discard` proves.
