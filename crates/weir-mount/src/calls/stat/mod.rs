//! The calls that show and change attributes.

pub mod attributes;
pub mod dir_times;
pub mod getattr;
pub mod other_names;
pub mod polling;
pub mod queries;
pub mod setattr;
pub mod so_far;
