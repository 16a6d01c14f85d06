//! Sizes, times, listings and links, each of which once differed from a disk's with no error.

use crate::*;

#[test]
fn emptying_an_empty_file_renews_its_time() {
    let cluster = after(": > stamp; touch -d @1000 stamp; : > stamp");
    assert_ne!(look(&cluster, "stat -c %Y stamp"), "1000\n");
}

#[test]
fn a_time_that_is_set_after_the_last_store_to_a_mapping_stays() {
    let cluster = after(&python(
        r#"import mmap
fd = os.open("scan", os.O_RDWR | os.O_CREAT); os.ftruncate(fd, 8192)
pages = mmap.mmap(fd, 8192); pages[:3] = b"sky"; os.utime("scan", (1000, 1000)); pages.close()"#,
    ));
    assert_eq!(look(&cluster, "stat -c %Y scan; head -c 3 scan"), "1000\nsky");
}

#[test]
fn a_handle_shows_what_its_task_appends_through_its_shells_descriptor() {
    let cluster = after("echo 3 > list");
    let count = "while read -r n; do if ((n > 0)); then echo $((n - 1)); fi; done < list";
    let run = format!("$WEIR run --step count --node {}", cluster.name(0));
    cluster.shell(0, &format!("{run} -- bash -c '{count}' >> list")).succeeds();
    assert_eq!(look(&cluster, "xargs < list"), "3 2 1 0\n");
}

#[test]
fn a_path_descriptor_does_not_give_the_size_from_before_its_tasks_append() {
    let cluster = after("echo one > log");
    let code = r#"held = os.open("log", os.O_PATH); os.system("echo two >> log"); print(os.fstat(held).st_size)"#;
    let told = cluster.task(0, "add", &python(code)).wait();
    assert!(told.stdout == "8\n" || told.stderr.contains(ESTALE), "{told}");
}

#[test]
fn a_cached_size_is_one_that_the_file_has_had() {
    let code = r#"import ctypes, struct
fd, answer = os.open("out", os.O_WRONLY | os.O_CREAT), ctypes.create_string_buffer(256)
for _ in range(500): os.write(fd, bytes(100))
EMPTY_PATH_UNSYNCED, SIZE = 0x5000, 0x200
assert ctypes.CDLL(None).statx(fd, b"", EMPTY_PATH_UNSYNCED, SIZE, answer) == 0
assert struct.unpack_from("Q", answer, 40)[0] <= 50000"#;
    after(&python(code));
}

#[test]
fn a_rewound_listing_of_a_fired_directory_lacks_what_has_been_removed() {
    let rules =
        "directories = [{ path = 'cal', readers = ['r'], commit = { files = 2, matching = '*' } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir cal; echo | tee cal/{a,b}").succeeds();
    let code = r#"fd = os.open("cal", 0); print(*os.listdir(fd)); os.unlink("cal/a"); print(*os.listdir(fd))"#;
    assert_eq!(cluster.task(1, "r", &python(code)).succeeds(), "a b\nb\n");
}

#[test]
fn a_file_that_was_mapped_while_empty_fails_with_its_writer() {
    let cluster = Cluster::start(WEIR, "files = [{ path = 'scan', commit = 'close' }]");
    let code = r#"from ctypes import CDLL, c_long
fd = os.open("scan", os.O_RDWR | os.O_CREAT)
assert CDLL(None).mmap(None, c_long(8192), 3, 1, fd, c_long(0)) != -1
os.close(fd); os.truncate("scan", 8192); os.kill(os.getpid(), 9)"#;
    cluster.task(0, "w", &format!("exec {}", python(code))).fails();
    cluster.task(1, "r", "cat scan").fails_with(EIO);
}

#[test]
fn a_file_with_an_exclusive_lock_cannot_be_linked() {
    let cluster = after("echo data > job");
    let holder = paused(cluster.task(0, "hold", &format!("exec 9< job; flock 9; {PAUSE}")));
    for node in [0, 1] {
        cluster.task(node, "move", "ln job job.1").fails_with("Operation not permitted");
    }
    resumed(holder).succeeds();
    cluster.task(1, "move", "flock -s job ln job job.1").succeeds();
}

#[test]
fn links_that_two_nodes_make_at_once_count_each_other() {
    let cluster = after("mkdir from to0 to1; for i in {0..59}; do echo old > from/$i; done");
    let link = |node| {
        let each = format!(r#"os.link(f"from/{{n}}", f"to{node}/{{n}}"); print(n, "linked")"#);
        let code = format!("print(\"paused\")\nwhile n := input(): {each}");
        paused(cluster.task(node, "link", &python(&code)))
    };
    let mut linkers = [0, 1].map(link);
    for number in 0..60 {
        linkers.iter_mut().for_each(|linker| linker.send_line(&number.to_string()));
        linkers
            .iter_mut()
            .for_each(|linker| drop(linker.wait_for_output(&format!("{number} linked"))));
    }
    drop(linkers.map(resumed).map(weir_testkit::Running::succeeds));
    assert_eq!(look(&cluster, "stat -c %h */* | uniq"), "3\n");
}

#[test]
fn asynchronous_appends_of_two_steps_are_not_shuffled() {
    let cluster = after(": > log");
    let append = python(
        r#"import ctypes as c, platform, struct
record = c.create_string_buffer(sys.argv[1].encode() * (2 << 20), 2 << 20)
setup, events, submit = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[platform.machine()]
call, context, event = c.CDLL(None).syscall, c.c_ulong(), c.create_string_buffer(32)
assert call(setup, 1, c.byref(context)) == 0
fd = os.open("log", os.O_RDWR | os.O_APPEND)
block = c.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, fd, c.addressof(record), len(record), 0, 0, 0, 0))
print("paused"); input()
for _ in range(8):
    assert call(submit, context, 1, c.byref(c.c_void_p(c.addressof(block)))) == 1
    assert call(events, context, 1, 1, event, None) == 1"#,
    );
    let tasks = ["a", "b"].map(|step| paused(cluster.task(0, step, &format!("{append} {step}"))));
    drop(tasks.map(resumed).map(weir_testkit::Running::succeeds));
    let letters =
        r#"log = open("log", "rb"); print({len(set(log.read(2 << 20))) for _ in range(16)})"#;
    assert_eq!(look(&cluster, &python(letters)), "{1}\n");
}

#[test]
fn standard_input_can_be_opened_again_after_a_sized_stream_has_committed() {
    let rules =
        "files = [{ path = 'a', writer = 'w', readers = ['r'], stream = true, commit.bytes = 8 }]";
    let cluster = Cluster::start(WEIR, rules);
    let writer =
        paused(cluster.task(0, "w", "exec 3>a; echo one >&3; echo paused; read -r; echo two >&3"));
    let reader = paused(cluster.task(
        1,
        "r",
        "exec 3<a; head -c 4 /dev/fd/3; echo paused; read -r; xargs -a /dev/fd/3",
    ));
    finish(writer);
    cluster.task(1, "check", "cat a").succeeds();
    assert_eq!(resumed(reader).succeeds(), "one\npaused\none two\n");
}

#[test]
fn a_read_write_open_waits_for_an_input_behind_a_link() {
    let rules = "files = [{ path = 'raw/**', writer = 'w', readers = ['r'], separate = true }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "prepare", "mkdir raw; ln -s raw/a.vis input; ln -s raw/7 scan").succeeds();
    let opens = ["'input', os.O_RDWR", "'input', os.O_RDWR | os.O_CREAT", "'scan/b', os.O_RDWR"];
    let readers = opens.map(|open| {
        let code = format!("print(os.read(os.open({open}), 3))");
        let mut reader = python_task(&cluster, 1, "r", &code);
        reader.assert_blocked();
        reader
    });
    cluster.task(0, "w", "echo sky > raw/a.vis; mkdir raw/7; echo sky > raw/7/b").succeeds();
    assert_eq!(readers.map(|reader| reader.succeeds()), ["b'sky'\n"; 3]);
}

#[test]
fn standard_input_can_be_opened_again_after_a_sized_stream_has_been_removed() {
    let rules =
        "files = [{ path = 'a', writer = 'w', readers = ['r'], stream = true, commit.bytes = 8 }]";
    let cluster = Cluster::start(WEIR, rules);
    let writer = format!("exec 3> a; echo one >&3; {PAUSE}; echo two >&3");
    let writer = paused(cluster.task(0, "w", &writer));
    let read = format!("exec 3< a; {PAUSE}; xargs -a /dev/fd/3; rm a; xargs -a /dev/fd/3");
    let reader = paused(cluster.task(1, "r", &read));
    finish(writer);
    cluster.task(1, "check", "cat a").succeeds();
    assert_eq!(resumed(reader).succeeds(), "paused\none two\none two\n");
}

#[test]
fn a_time_is_set_through_a_read_only_handle_of_a_removed_file() {
    let cluster = Cluster::start(WEIR, "");
    let code = r#"for name in "ab":
    fd = os.open(name, os.O_RDONLY | os.O_CREAT)
    os.unlink(name) if name == "a" else (open("c", "w").close(), os.rename("c", name))
    os.utime(fd, (5, 7)); print(int(os.fstat(fd).st_mtime))"#;
    assert_eq!(cluster.task(0, "w", &python(code)).succeeds(), "7\n7\n");
}
