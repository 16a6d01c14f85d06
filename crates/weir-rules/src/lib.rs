//! The pipeline file: parsing, checking and matching.
