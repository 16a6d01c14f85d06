//! Hosts and containers that lack something.

use crate::*;

#[test]
fn a_task_is_refused_where_its_mount_is_a_bare_folder() {
    let cluster = after("true");
    let line = r#"cd /; unshare -rm sh -c '
        mount -t tmpfs bare "$0" && "$WEIR" run --step w --node "$1" -- touch "$0/a"'"#;
    let line = format!("{line} {} {}", cluster.mount(0).display(), cluster.name(0));
    cluster.shell(0, &line).fails_with("is not mounted");
}
