//! No program acts on a false size.

use weir_testkit::scripts::answer;

use crate::*;

const PIPELINE: &str = r#"
files = [
    { path = "*.vis", writer = "w", readers = ["r"] },
    { path = "*.stream", writer = "w", readers = ["r"], stream = true },
]
"#;

#[test]
fn a_growing_file_with_bytes_never_looks_empty() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = "while read -r name && [[ $name ]]; do echo 123 > $name; echo $name; done";
    let mut writer = started(&cluster, 0, "w", &format!(": > empty.vis; echo; {write}"));
    let look = "while read -r name && [[ $name ]]; do find $name -printf '%p=%s\\n'; done";
    let lookers = [0, 1].map(|node| [cluster.shell(node, look), cluster.task(node, "w", look)]);
    for (number, mut looker) in lookers.into_iter().flatten().enumerate() {
        for name in ["vis", "stream", "unruled"].map(|end| format!("{number}.{end}")) {
            writer.send_line(&name);
            writer.wait_for_output(&name);
            looker.send_line(&name);
            let shown = looker.wait_for_output(&format!("{name}="));
            assert!(shown.ends_with("=4\n"), "{shown}");
        }
        looker.send_line("empty.vis");
        assert!(finish(looker).ends_with("empty.vis=0\n"));
    }
    finish(writer);
}

fn fortran(cluster: &Cluster, lines: &str) {
    std::fs::write(cluster.scratch().join("a.f90"), format!("program a\n{lines}\nend\n")).unwrap();
    cluster.shell(0, "cd $SCRATCH; gfortran a.f90").succeeds();
}

#[test]
fn gfortran_appends_at_the_real_end() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    fortran(&cluster, "open(10, file='log', position='append')\nwrite(10, '(A)') 'second'");
    let first = started(&cluster, 0, "first", "echo first > log; echo; read -r");
    cluster.task(0, "second", "$SCRATCH/a.out").succeeds();
    finish(first);
    assert_eq!(cluster.task(1, "check", "stat -c %s log").succeeds(), "13\n");
}

#[test]
fn gfortran_tells_the_final_size() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let open = "open(10, file='a.stream', access='stream', position='append', action='read')";
    fortran(&cluster, &format!("{open}\nprint *, ftell(10)"));
    let writer =
        started(&cluster, 0, "w", "exec 3> a.stream; echo a >&3; echo; read -r; echo b >&3");
    let mut reader = cluster.task(1, "r", "$SCRATCH/a.out");
    wait_ended_or_waiting(&cluster, &mut reader, "a.stream");
    finish(writer);
    assert_eq!(reader.succeeds().trim(), "4");
}

#[test]
fn fionread_waits_for_the_final_size() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer =
        started(&cluster, 0, "w", "exec 3> a.stream; echo a >&3; echo; read -r; echo b >&3");
    let code = r#"import fcntl, termios
left = fcntl.ioctl(os.open("a.stream", os.O_RDONLY), termios.FIONREAD, bytes(4))
print(int.from_bytes(left, sys.byteorder))"#;
    let mut reader = cluster.task(1, "r", &python(code));
    wait_ended_or_waiting(&cluster, &mut reader, "a.stream");
    finish(writer);
    let told = reader.succeeds();
    let answers = weir_testkit::Answers { right: "4\n", wrong: "2147479552\n" };
    match std::env::var_os("WEIR_NO_PRELOAD") {
        Some(_) => weir_testkit::known_bug("fionread-tells-a-false-size", &*told, answers),
        None => assert_eq!(told, answers.right),
    }
}

const SCANS: &str = "files = [{ path = 'raw/*/*.vis', writer = 'w', readers = ['r'] }]";
const AGAIN: &str = "mv raw/1 old; mkdir raw/1; seq 9 >raw/1/a.vis";

/// What `reader` answers if it waits for `raw/1/a.vis`, whose writer then runs `then`.
fn measured(then: &str, reader: impl Fn(&Cluster) -> Running) -> String {
    let cluster = Cluster::start(WEIR, SCANS);
    let line = format!("mkdir -p raw/1; echo 1 >raw/1/a.vis; {PAUSE}; {then}");
    let writer = paused(cluster.task(0, "w", &line));
    let mut reader = reader(&cluster);
    wait_ended_or_waiting(&cluster, &mut reader, "raw/1/a.vis");
    resumed(writer).succeeds();
    answer(reader)
}

#[test]
fn a_waiting_stat_gives_the_size_of_the_file_that_has_its_path() {
    let by_python = python(r#"print(os.stat("raw/1/a.vis").st_size)"#);
    for (node, line) in
        [(1, "stat -c %s raw/1/a.vis"), (0, "cd raw; stat -c %s 1/a.vis"), (1, &by_python)]
    {
        assert_eq!(measured(AGAIN, |cluster| cluster.task(node, "r", line)), "18", "{line}");
    }
}

#[test]
fn a_waiting_stat_fails_in_a_folder_that_is_moved_aside_for_another() {
    let above = "mv raw old; mkdir -p raw/1; seq 9 >raw/1/a.vis";
    for (then, line) in
        [(AGAIN, "cd raw/1; stat -c %s a.vis"), (above, "cd raw; stat -c %s 1/a.vis")]
    {
        let found = measured(then, |cluster| cluster.task(1, "r", &format!("{line} || true")));
        assert_eq!(found, "(exit status: 125)", "{line}");
    }
    let entered_before =
        "cd raw/1; test -d .; $WEIR run --node n2 --step r -- stat -c %s a.vis 2>&1";
    let found = measured(AGAIN, |cluster| cluster.shell(1, entered_before));
    assert!(found.contains(EIO), "{found}");
}

#[test]
fn a_waiting_stat_follows_a_folder_whose_path_no_other_takes() {
    let line = "cd raw/1; stat -c %s a.vis";
    assert_eq!(measured("mv raw/1 raw/2", |cluster| cluster.task(1, "r", line)), "2");
}
