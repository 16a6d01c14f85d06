"""The rules by which a record is judged."""
