//! Several data planes in one process, over real sockets, with a stand-in for the catalog.

mod copies;
mod faults;
mod keeping;
mod reads;
mod remains;
mod rig;
mod stalls;
mod wiretap;
