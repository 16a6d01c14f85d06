//! Python is known by its symbols, and a build whose memory weir cannot read is in doubt.

use crate::*;

const PIPELINE: &str = r#"
files = [
    { path = "*.close", writer = "w", readers = ["r"], commit = "close" },
    { path = "*.polled", writer = "w", readers = ["watch"], poll = true, stream = true },
]
"#;

/// Makes copies of the system's Python: one as it is, one that says that it is 3.99, and one that exports
/// a free-threaded build's symbol in place of another that nothing uses.
const COPY: &str = r#"import struct
own = open(sys.executable, "rb").read()
version = lambda number: struct.pack("L", number)
for name, old, new in [
    ("platform-python", b"Py_Version", b"Py_Version"),
    ("newer", version(sys.hexversion), version(0x036300F0)),
    ("free-threaded", b"Py_SetPythonHome\0", b"_Py_DecRefShared\0"),
]:
    assert old in own, name
    with open(os.open(os.environ["SCRATCH"] + "/" + name, os.O_CREAT | os.O_WRONLY, 0o755), "wb") as file:
        file.write(own.replace(old, new))"#;
const ALL: [&str; 3] = ["platform-python", "newer", "free-threaded"];
const UNREADABLE: [&str; 2] = ["newer", "free-threaded"];

fn start() -> Cluster {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.shell(0, &python(COPY)).succeeds();
    cluster
}

/// Like [`python`], with one of the copies.
fn run(copy: &str, code: &str) -> String {
    python(code).replacen("/usr/bin/python3", &format!("$SCRATCH/{copy}"), 1)
}

/// A task that has written 4 of the 8 bytes of `name`.
fn half_written(cluster: &Cluster, name: &str) -> Running {
    let write = format!("exec 3> {name}; echo one >&3; echo; read -r; echo two >&3");
    let writer = started(cluster, 0, "w", &write);
    cluster.wait_state(1, name, "growing");
    writer
}

#[test]
fn an_exception_inside_with_fails_the_file_under_any_name_and_in_any_build() {
    let cluster = start();
    let save = r#"def save():
    with open(sys.argv[1], "w") as file: file.write("half"); raise ValueError"#;
    let pooled =
        r#"import multiprocessing; multiprocessing.get_context("fork").Pool(1).apply(save)"#;
    for copy in ALL {
        for (number, call) in ["save()", pooled].into_iter().enumerate() {
            let name = format!("{copy}-{number}.close");
            let line = format!("{} {name}", run(copy, &format!("{save}\n{call}")));
            cluster.task(0, "w", &line).fails_with("ValueError");
            cluster.task(1, "r", &format!("cat {name}")).fails_with(EIO);
        }
    }
}

#[test]
fn only_an_unreadable_builds_close_waits_for_its_process_to_end() {
    let cluster = start();
    for copy in ALL {
        for status in [0, 1] {
            let name = format!("{copy}-{status}.close");
            let code = format!(
                r#"with open("{name}", "w") as file: file.write("whole")
print(); input(); sys.exit({status})"#
            );
            let mut writer = started(&cluster, 0, "w", &run(copy, &code));
            let mut reader = cluster.task(1, "r", &format!("cat {name}"));
            let is_held = UNREADABLE.contains(&copy);
            match is_held {
                true => reader.assert_blocked(),
                false => cluster.wait_state(1, &name, "committed"),
            }
            writer.send_line("");
            assert_eq!(writer.wait().status.code(), Some(status));
            match is_held && status != 0 {
                true => drop(reader.fails_with(EIO)),
                false => assert_eq!(reader.succeeds(), "whole"),
            }
        }
    }
}

/// As RHEL builds it. The library here only has the symbols.
#[test]
fn a_program_that_is_linked_to_an_interpreter_is_known_by_that() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let library = r#"#include <stdio.h>
const unsigned long Py_Version = 0x036300F0;
void Py_GetVersion(void) {}
int Py_BytesMain(void) { FILE *f = fopen("a.close", "w"); fputs("half", f); fclose(f); return 1; }"#;
    let main = "int Py_BytesMain(void); int main(void) { return Py_BytesMain(); }";
    let build = format!(
        "cd $SCRATCH; cc -shared -fPIC -xc -o inner.so - <<< '{library}'
        cc -o launcher -xc - -xnone $SCRATCH/inner.so <<< '{main}'"
    );
    cluster.shell(0, &build).succeeds();
    cluster.task(0, "w", "$SCRATCH/launcher").fails();
    cluster.task(1, "r", "cat a.close").fails_with(EIO);
}

#[test]
fn so_is_one_that_is_started_through_the_dynamic_loader() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let loaded =
        |code| format!("$(ldd /usr/bin/python3 | grep -o '/.*/ld-[^ ]*') {}", python(code));
    let save = r#"with open("a.close", "w") as file: file.write("half"); raise ValueError"#;
    cluster.task(0, "w", &loaded(save)).fails_with("ValueError");
    cluster.task(1, "r", "cat a.close").fails_with(EIO);

    let writer = half_written(&cluster, "a");
    let pack = r#"import tarfile; archive = tarfile.open("/dev/null", "w")
print(); archive.add("a"); print(archive.members[0].size)"#;
    let mut packer = started(&cluster, 1, "w", &loaded(pack));
    packer.assert_blocked();
    finish(writer);
    assert_eq!(packer.succeeds(), "\n8\n");
}

#[test]
fn tarfile_waits_for_the_final_size_under_any_name_and_in_any_build() {
    let cluster = start();
    let writer = half_written(&cluster, "a");
    let mut packers = Vec::new();
    for copy in ALL {
        for follows in ["True", "False"] {
            let pack = format!(
                r#"import tarfile; archive = tarfile.open("/dev/null", "w", dereference={follows})
print(); archive.add("a"); print(archive.members[0].size)"#
            );
            packers.extend([
                cluster.shell(1, &run(copy, &pack)),
                cluster.task(1, "w", &run(copy, &pack)),
            ]);
        }
    }
    packers.iter_mut().for_each(|packer| drop(packer.wait_for_output("\n")));
    packers[0].assert_blocked();
    finish(writer);
    packers.into_iter().for_each(|packer| assert_eq!(packer.succeeds(), "\n8\n"));
}

#[test]
fn any_build_gets_the_size_so_far_in_a_step_that_polls() {
    let cluster = start();
    let writer = half_written(&cluster, "a.polled");
    cluster.wait_safe_bytes(1, "a.polled", 4);
    for copy in ALL {
        let look = run(copy, r#"print(os.path.getsize("a.polled"))"#);
        assert_eq!(cluster.task(1, "watch", &look).succeeds(), "4\n");
    }
    finish(writer);
}

/// A process keeps what it was told through `exec`, so a build that weir cannot read gets that far too.
#[test]
fn a_read_that_may_or_may_not_refill_a_buffer_is_refused_and_not_cut() {
    let cluster = start();
    let write = "exec 3> a; echo header >&3; echo; read -r; head -c 99993 /dev/zero >&3";
    let writer = started(&cluster, 0, "w", write);
    let look = python(r#"os.lstat("a"); print(); os.execv(sys.argv[1], sys.argv[1:])"#);
    let read = r#"print(len(os.read(os.open("a", 0), 4096)))"#;
    let [mut seen, mut unseen] = ["platform-python", "newer"]
        .map(|copy| cluster.shell(1, &format!("{look} {}", run(copy, read))));
    seen.wait_for_output("\n");
    unseen.wait_for_output("\n");
    finish(writer);
    assert_eq!(seen.succeeds(), "\n4096\n");
    unseen.fails_with(EIO);
}
