//! The calls that show and change attributes.

pub mod attributes;
pub mod board;
pub mod getattr;
pub mod queries;
pub mod setattr;
pub mod twins;
