//! A reader gets the whole file or an error, and no error for a file that is whole.

use crate::*;

const PIPELINE: &str = r#"
steps.careful.handles_errors = true
files = [{ path = "*.vis", writer = "w", readers = ["r", "careful"], stream = true }]
"#;

#[test]
fn a_large_read_gets_the_error_of_a_writer_that_dies() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let read = |name| python(&format!(r#"print(len(os.read(os.open("{name}", 0), 8 << 20)))"#));
    for (name, end) in [("dies.vis", "kill -9 $$"), ("ends.vis", ":")] {
        let write = format!("exec 3> {name}; head -c 3000000 /dev/zero >&3; echo; read -r; {end}");
        let mut writer = started(&cluster, 0, "w", &write);
        let mut reader = cluster.task(1, "careful", &read(name));
        wait_ended_or_waiting(&cluster, &mut reader, name);
        writer.send_line("");
        match writer.wait().status.success() {
            true => assert_eq!(reader.succeeds(), "3000000\n"),
            false => drop(reader.fails_with(EIO)),
        }
    }
}

#[test]
fn a_rotation_after_the_commit_fails_no_follower() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", "exec 3> a.vis; echo one >&3; echo; read -r");
    let reader = started(&cluster, 1, "r", "exec 3< a.vis; echo; read -r; cat <&3");
    finish(writer);
    cluster.wait_state(1, "a.vis", "committed");
    cluster.task(0, "w", "mv a.vis old.vis; echo later > a.vis").succeeds();
    assert_eq!(cluster.task(1, "r", "cat a.vis").succeeds(), "later\n");
    assert_eq!(finish(reader), "\none\n");
}

#[test]
fn an_archiver_that_stops_at_the_size_so_far_fails() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = "head -c 100000 /dev/zero > a.vis; : > empty.vis; echo; read -r; echo more | tee -a a.vis empty.vis";
    let writer = started(&cluster, 0, "w", write);
    let pack = |name: &str| {
        python(&format!(
            r#"import tarfile
archive = tarfile.open("/dev/null", "w"); member = archive.gettarinfo("{name}"); print()
with open("{name}", "rb") as file: archive.addfile(member, file)"#
        ))
    };
    let whole = python(r#"os.stat("a.vis"); print(); print(len(open("a.vis").read()))"#);
    let afresh = python(
        r#"os.stat("a.vis"); print(); file = open("a.vis"); print(len(file.read(os.stat("a.vis").st_size)))
file.close()"#,
    );
    let lines = [pack("a.vis"), pack("empty.vis"), whole, afresh];
    let mut all = lines.map(|line| [cluster.shell(1, &line), cluster.task(1, "w", &line)]);
    all.iter_mut().flatten().for_each(|it| drop(it.wait_for_output("\n")));
    finish(writer);
    let [cut, empty, whole, afresh] = all;
    cut.into_iter().chain(empty).for_each(|packer| drop(packer.fails_with(EIO)));
    whole.into_iter().chain(afresh).for_each(|it| assert_eq!(it.succeeds(), "\n100005\n"));
}
