//! `weir accept` of what was made from an accepted file.

use weir_testkit::Cluster;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

#[test]
fn a_failed_link_to_an_accepted_file_can_be_accepted() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'cal/*', commit = 'exit' }]");
    cluster.task(0, "ingest", "echo half >raw; exit 1").fails();
    cluster.weir(&["accept", "raw"]).succeeds();
    cluster.task(1, "cal", "mkdir cal; ln raw cal/a; exit 1").fails();
    cluster.weir(&["accept", "cal"]).succeeds();
    cluster.task(2, "check", "cat cal/a").succeeds();
}
