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

    /// Folders are spread over the shards, so some creates are answered while their scan's view trails.
    #[test]
    fn a_file_in_a_subfolder_is_refused_behind_a_cut_link() {
        let rules = r#"steps.w.tasks = 20
            files = [{ path = "raw/*/**", writer = "w", readers = ["r"], commit = "close" }]"#;
        let builder = Cluster::builder(WEIR, rules).arg("--timeout=120s").nodes(5);
        let cluster = builder.separate_networks().start();
        let status = cluster.status();
        let [root, far] = [0, 1].map(|group| {
            let leader = &status.more["catalog"]["groups"][group]["nodes"][0];
            (0..5).position(|node| leader == cluster.name(node)).expect("a leader")
        });
        let mut others = (0..5).filter(|node| ![root, far].contains(node));
        let (near, other) = (others.next().unwrap(), others.next().unwrap());
        let scans = "mkdir -p raw/99 raw/{1..12}/sub; for n in {1..12}; do echo > raw/$n/a; done";
        cluster.task(other, "w", scans).succeeds();
        let mut late = Vec::from_iter((1..=12).map(|n| {
            let ready = format!(r#"open("raw/99/{n}", "w").close(); os.listdir("raw/{n}/sub")"#);
            let line = format!(r#"{ready}; print(); input(); open("raw/{n}/sub/b", "w")"#);
            let task = started(&cluster, near, "w", &python(&line));
            cluster.wait_state(near, &format!("raw/99/{n}"), "committed");
            task
        }));
        let list = "echo; read -r; for n in {1..12}; do echo raw/$n/* & done; wait";
        let reader = started(&cluster, other, "r", list);
        cluster.network().drop_packets(&[far], &[near]);
        assert_eq!(finish(reader).matches("/sub").count(), 12);
        late.iter_mut().for_each(|task| task.send_line(""));
        late.into_iter().for_each(|task| _ = task.fails_with("Operation not permitted"));
    }
}
