//! One module for each command, or family of commands.

pub mod accept;
pub mod check;
pub mod choice;
pub mod doctor;
pub mod down;
pub mod hosts;
pub mod init;
pub mod ls;
pub mod manual;
pub mod members;
pub mod progress;
pub mod report;
pub mod restart;
pub mod retries;
pub mod rm;
pub mod run;
pub mod salvage;
pub mod status;
pub mod steer;
pub mod tasks;
pub mod top;
pub mod up;
pub mod wait;
pub mod why;
pub mod work;
