//! A name that races with its folder's seal does not get in unnoticed.

mod as_root {
    use crate::*;

    /// Node 0 makes the call while it is cut off, after another has taken `raw/1` for whole.
    fn comes_late(call: &str) {
        let rules = r#"steps.w.tasks = 3
            files = [{ path = "raw/*/**", writer = "w", readers = ["r"], commit = "close" }]"#;
        let builder = Cluster::builder(WEIR, rules).arg("--timeout=120s");
        let cluster = builder.separate_networks().start();
        cluster.task(0, "w", "mkdir -p raw/1/sub raw/2; echo > raw/1/a").succeeds();
        let ready = r#"open("raw/2/b", "w").close(); os.listdir("raw/1"); os.listdir("raw/1/sub")"#;
        let mut late =
            started(&cluster, 0, "w", &python(&format!("{ready}; print(); input(); {call}")));
        cluster.wait_state(0, "raw/2/b", "committed");
        cluster.network().partition(&[0], &[1, 2]);
        assert_eq!(cluster.task(1, "r", "echo raw/1/*").succeeds(), "raw/1/a raw/1/sub\n");
        late.send_line("");
        late.assert_blocked();
        cluster.network().heal();
        late.fails_with("Operation not permitted");
    }

    #[test]
    fn a_folder_is_refused() {
        comes_late(r#"os.mkdir("raw/1/new")"#);
    }

    #[test]
    fn a_rename_is_refused() {
        comes_late(r#"os.rename("raw/2/b", "raw/1/b")"#);
    }

    #[test]
    fn a_file_in_a_subfolder_is_refused() {
        comes_late(r#"open("raw/1/sub/b", "w")"#);
    }
}
