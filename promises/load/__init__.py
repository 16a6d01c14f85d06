"""The load: what tasks do while nodes fail."""
