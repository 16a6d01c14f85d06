"""An outside check of weir's promises."""
