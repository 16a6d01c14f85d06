//! No program acts on a false size.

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
