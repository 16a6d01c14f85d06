//! Small things that users of other such systems have reported.

use weir_testkit::wait_until;

const PIPELINE: &str = r#"
[[files]]
path = "in/*"
writer = "w"
readers = ["r"]
commit= "close"
stream = true

[[directories]]
path = "in"
writer = "w"
readers = ["r"]
commit = { files = 5, matching = "*" }
stream = true
"#;

#[test]
fn an_empty_directory_lists_and_touch_commits() {
    let cluster = crate::cluster(PIPELINE).start();
    assert_eq!(cluster.task(1, "w", "ls -A").succeeds(), "");
    assert_eq!(cluster.task(1, "r", "mkdir empty; ls -A empty").succeeds(), "");
    let mut reader = cluster.task(1, "r", "wc -c < in/flag");
    reader.assert_blocked();
    assert_eq!(cluster.task(0, "w", "mkdir in; ls in; touch in/flag").succeeds(), "");
    assert_eq!(reader.succeeds(), "0\n");
    cluster.task(2, "w", "touch -d @1000000000 in/flag").succeeds();
    assert_eq!(cluster.task(1, "r", "stat -c '%s %Y' in/flag").succeeds(), "0 1000000000\n");
}

#[test]
fn odd_names_are_awaited_streamed_and_listed() {
    let cluster = crate::cluster(PIPELINE).start();
    let names = r"names=('a b' $'new\nline' $'\xff\xfe' $'\e[2J' '-*?[{é')";
    let mut opener = cluster.task(1, "r", &format!(r#"{names}; cat "${{names[@]/#/in/}}""#));
    let code = r#"import os
for entry in os.scandir(b"in"): print(entry.name, open(entry, "rb").read(), flush=True)"#;
    let mut lister = cluster.task(2, "r", &format!("python3 -c '{code}'"));
    opener.assert_blocked();
    let line = format!(
        r#"{names}; mkdir in; for name in "${{names[@]}}"; do echo $((++n)) > "in/$name"; read -r; done"#
    );
    let mut writer = cluster.task(0, "w", &line);
    for (number, name) in
        (1..).zip(["a b", r"new\nline", r"\xff\xfe", r"\x1b[2J", r"-*?[{\xc3\xa9"])
    {
        lister.wait_for_output(&format!("b'{name}' b'{number}\\n'"));
        writer.send_line("");
    }
    writer.succeeds();
    assert_eq!(lister.succeeds().lines().count(), 5);
    assert_eq!(opener.succeeds(), "1\n2\n3\n4\n5\n");
}

#[test]
fn a_file_that_a_child_inherited_is_freed_once_it_is_unlinked() {
    let cluster = crate::cluster(PIPELINE).memory("32MiB").spill("0").start();
    // Together they are many times the cluster's memory. The child outlives every other use.
    let line = "for round in $(seq 40); do
        exec 3> f; head -c 6M /dev/zero >&3; exec 4< f; sleep 0.02 & exec 3>&- 4<&-; rm f; wait
    done";
    cluster.task(0, "w", line).succeeds();
    wait_until("no file to be left", || cluster.status().files.committed == 0);
    cluster.task(0, "w", "head -c 12M /dev/zero > last").succeeds();
}

#[test]
fn a_traced_program_waits_and_survives_signals() {
    let step = "[steps.r]\nhandles_errors = true\ninterrupts = ['ALRM']";
    let cluster = crate::cluster(&format!("{step}\n{PIPELINE}")).start();
    let writer = cluster.task(0, "w", "mkdir in; { printf a; read -r; printf b; } > in/f");
    let code = r#"import signal, sys
signal.signal(signal.SIGALRM, lambda *_: print("tick", file=sys.stderr))
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1); text = open("in/f").read(2)
signal.alarm(0); print(text)"#;
    let mut reader = cluster.task(1, "r", &format!("strace -fo /dev/null python3 -c '{code}'"));
    wait_until("signals to be handled", || reader.stderr().matches("tick").count() > 3);
    reader.assert_blocked();
    let mut writer = writer;
    writer.send_line("");
    writer.succeeds();
    assert_eq!(reader.succeeds(), "ab\n");
}

#[test]
fn git_clones_a_repository_of_the_mount() {
    let cluster = crate::cluster("").start();
    let make = "git init -q first; cd first; echo 1 > a; git add a
        git -c user.name=a -c user.email=a@b commit -qm 1";
    cluster.task(0, "w", make).succeeds();
    let copied = cluster.task(1, "w", "git clone -q --no-hardlinks first copied; cat copied/a");
    assert_eq!(copied.succeeds(), "1\n");
    // A git from May 2024 or later makes this comparison as it clones with links.
    let compare = "ln first/a linked; test first/a -ef linked && echo same || echo other";
    let inode = cluster.task(1, "w", compare).succeeds();
    let answers = weir_testkit::Answers { right: "same\n", wrong: "other\n" };
    weir_testkit::known_bug("local-git-clone-fails", &*inode, answers);
}
