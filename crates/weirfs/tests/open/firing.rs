//! When a directory fires, and when a listing ends.

use crate::*;

#[test]
fn a_table_in_a_fired_directory_can_be_rewritten_as_casacore_does() {
    let rules = "files = [{ path = '*.ms/**', writer = 'cal', readers = ['image'] }]
        directories = [{ path = '*.ms', writer = 'cal', readers = ['image'], commit.after = ['{1}.ms/table.dat'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "cal", "mkdir a.ms; echo old >a.ms/table.dat").succeeds();
    cluster.weir(&["wait", "a.ms"]).succeeds();
    let finished = cluster
        .task(1, "image", "cd a.ms; echo new >table.dat_tmp; mv table.dat_tmp table.dat")
        .wait();
    known_error("wsclean-aborts-under-the-manuals-rule", &finished, "Operation not permitted");
}
