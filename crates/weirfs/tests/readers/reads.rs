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
            r#"size = os.lstat("{name}").st_size; print()
with open("{name}", "rb") as file: file.read(size)"#
        ))
    };
    let whole = python(r#"os.lstat("a.vis"); print(); print(len(open("a.vis").read()))"#);
    let afresh = python(
        r#"os.lstat("a.vis"); print(); file = open("a.vis"); print(len(file.read(os.stat("a.vis").st_size)))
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

#[test]
fn an_error_that_only_read_ahead_gets_fails_no_task() {
    let cluster = Cluster::builder(WEIR, PIPELINE).nodes(5).start();
    cluster.task(0, "w", "head -c 20M /dev/zero > a").succeeds();
    let listing = cluster.weir(&["ls", "a"]).succeeds();
    let holds = |&node: &usize| listing.split([' ', ',', '\n']).any(|it| it == cluster.name(node));
    let (holders, others): (Vec<_>, Vec<_>) = (0..5).partition(holds);
    let ahead = r#"fd = os.open("a", os.O_RDONLY); os.read(fd, 1); print(); input()
for mib in range(10, 20): os.posix_fadvise(fd, mib << 20, 1 << 20, os.POSIX_FADV_WILLNEED)
for _ in range(200): os.statvfs(".")"#;
    let unharmed = started(&cluster, others[0], "r", &python(&format!("{ahead}\nos.close(fd)")));
    let ignored = "try: os.pread(fd, 1, 15 << 20)\nexcept OSError: os._exit(0)";
    let mut harmed = started(&cluster, others[1], "r", &python(&format!("{ahead}\n{ignored}")));
    cluster.kill_together(&holders);
    cluster.wait_status("a lost file", |status| status.files.more["lost"] != 0);
    finish(unharmed);
    harmed.send_line("");
    harmed.fails_with("was given an error for a");
}

#[test]
fn a_look_at_a_growing_file_spoils_no_later_read() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = "exec 3> a; echo header >&3; echo; read -r; head -c 99993 /dev/zero >&3";
    let writer = started(&cluster, 0, "w", write);
    let header = r#"os.path.exists("a"); print()
with open("a") as file: print(file.readline(), end="")"#;
    let blocks = |read: &str| {
        python(&format!(
            r#"os.lstat("a"); print(); fd = os.open("a", os.O_RDONLY)
print(sum(len({read}) for at in range(0, 100000, 10000)))"#
        ))
    };
    let lines = [
        python(header),
        "[ -e a ]; echo; read -r line < a; echo $line > b; cat b".into(),
        blocks("os.pread(fd, 10000, at)"),
        blocks("os.read(fd, 10000 + 0 * os.lseek(fd, at, 0))"),
    ];
    let mut all = lines.map(|line| cluster.shell(1, &line));
    all.iter_mut().for_each(|it| drop(it.wait_for_output("\n")));
    finish(writer);
    let [header, shell, by_offset, by_seeking] = all.map(Running::wait);
    assert_eq!([header, shell].map(|it| it.succeeds()), ["\nheader\n"; 2]);
    assert_eq!(by_offset.succeeds(), "\n100000\n");
    assert!(by_seeking.stdout == "\n100000\n" || by_seeking.fails().contains(EIO));
}

#[test]
fn an_unbuffered_read_gets_its_full_count_after_a_look() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = "exec 3> a; echo header >&3; echo; read -r; head -c 99993 /dev/zero >&3";
    let writer = started(&cluster, 0, "w", write);
    let read = r#"os.lstat("a"); print(); print(len(os.read(os.open("a", os.O_RDONLY), 100000)))"#;
    let mut reader = cluster.shell(1, &python(read));
    reader.wait_for_output("\n");
    finish(writer);
    assert_eq!(reader.succeeds(), "\n100000\n");
}

/// What a reader prints, of a file that was 7 bytes long when it printed its first line.
fn beside_a_writer(read: &str) -> String {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = "exec 3> a; echo header >&3; echo; read -r; head -c 99993 /dev/zero >&3";
    let writer = started(&cluster, 0, "w", write);
    let mut reader = cluster.shell(1, read);
    reader.wait_for_output("\n");
    reader.assert_blocked();
    finish(writer);
    reader.succeeds().trim().into()
}

#[test]
fn an_unbuffered_read_of_a_buffers_size_gets_its_full_count_after_a_look() {
    for read in [r#"os.read(os.open("a", 0), 4096)"#, r#"open("a", "rb", 0).read(4096)"#] {
        let read = python(&format!(r#"os.lstat("a"); print(); print(len({read}))"#));
        assert_eq!(beside_a_writer(&read), "4096");
    }
}

#[test]
fn an_unbuffered_readinto_of_a_buffers_size_gets_its_full_count_after_a_look() {
    let read = r#"os.lstat("a"); print(); print(open("a", "rb", 0).readinto(bytearray(4096)))"#;
    assert_eq!(beside_a_writer(&python(read)), "4096");
}

#[test]
fn git_and_busybox_wait_for_the_final_size() {
    let git = "export GIT_DIR=$SCRATCH/git GIT_WORK_TREE=.; git init -q; git status -s >&2";
    for pack in [
        &format!("{git}; echo; git add a; git cat-file -s :a"),
        &format!("{git}; echo; git -C . add -f -- ./a; git cat-file -s :a"),
        &format!("{git}; echo; git add '[a]'; git cat-file -s :a"),
        &format!(
            "{git}; git update-index --add --cacheinfo 100644,$(git hash-object -w /dev/null),a; echo
            git -c user.name=a -c user.email=a@b commit -qam 1; git cat-file -s HEAD:a"
        ),
        "echo; busybox tar cf $SCRATCH/a.tar a; tar xOf $SCRATCH/a.tar | wc -c",
    ] {
        assert_eq!(beside_a_writer(pack), "100000", "{pack}");
    }
}

#[test]
fn libarchive_waits_for_the_final_size_in_any_program() {
    // It stands in for that library, which need not be installed.
    let source = r#"#include <sys/stat.h>
long size(void) { struct stat found; return lstat("a", &found) ? -1 : found.st_size; }"#;
    let call =
        r#"import ctypes; library = ctypes.CDLL(sys.argv[1]); print(); print(library.size())"#;
    let library = "$SCRATCH/libarchive.so.13";
    let line =
        format!("cc -shared -fPIC -xc -o {library} - <<< '{source}'; {} {library}", python(call));
    assert_eq!(beside_a_writer(&line), "100000");
}

#[test]
fn libarchive_waits_though_its_program_has_polled_before_loading_it() {
    let source = r#"#include <sys/stat.h>
long size(void) { struct stat found; return lstat("a", &found) ? -1 : found.st_size; }"#;
    let call = r#"import ctypes; os.stat("a"); library = ctypes.CDLL(sys.argv[1]); print(); print(library.size())"#;
    let library = "$SCRATCH/libarchive.so.13";
    let line =
        format!("cc -shared -fPIC -xc -o {library} - <<< '{source}'; {} {library}", python(call));
    assert_eq!(beside_a_writer(&line), "100000");
}

#[test]
fn git_add_does_not_wait_for_a_file_that_it_was_not_given() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let git = "export GIT_DIR=$SCRATCH/git GIT_WORK_TREE=.; git init -q";
    cluster.shell(1, &format!("{git}; echo old | tee a b; git add a")).succeeds();
    let writer = started(&cluster, 0, "w", "exec 3>> a; echo more >&3; echo; read -r");
    cluster.shell(1, &format!("{git}; git add b")).succeeds();
    let mut add = cluster.shell(1, &format!("{git}; git add -u; git cat-file -s :a"));
    wait_ended_or_waiting(&cluster, &mut add, "a");
    add.assert_blocked();
    finish(writer);
    assert_eq!(add.succeeds(), "9\n");
}

#[test]
fn a_header_can_be_read_after_the_path_was_resolved() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = "exec 3> a; echo header >&3; echo; read -r; head -c 99993 /dev/zero >&3";
    let writer = started(&cluster, 0, "w", write);
    let header = r#"import glob, pathlib
os.path.realpath("a"); pathlib.Path("a").resolve(); glob.glob("a"); os.path.islink("a"); print()
with open("a", "rb") as file: file.readline()"#;
    let mut readers = [cluster.shell(1, &python(header)), cluster.task(1, "w", &python(header))];
    readers.iter_mut().for_each(|reader| drop(reader.wait_for_output("\n")));
    finish(writer);
    drop(readers.map(Running::succeeds));
}

#[test]
fn pythons_tarfile_waits_for_the_final_size_whether_or_not_it_follows_links() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let writer = started(&cluster, 0, "w", "exec 3> a; echo one >&3; echo; read -r; echo two >&3");
    let pack = |follows| {
        python(&format!(
            r#"import tarfile, threading
archive = tarfile.open("/dev/null", "w", dereference={follows}); print()
thread = threading.Thread(target=archive.add, args=["a"]); thread.start(); archive.add("a"); thread.join()
print(*[member.size for member in archive.members])"#
        ))
    };
    let mut all = ["True", "False"]
        .map(pack)
        .map(|line| [cluster.shell(1, &line), cluster.task(1, "w", &line)]);
    for packer in all.iter_mut().flatten() {
        packer.wait_for_output("\n");
        packer.assert_blocked();
    }
    finish(writer);
    all.into_iter().flatten().for_each(|packer| assert_eq!(packer.succeeds(), "\n8 8\n"));
}

/// The error comes only for an ordinary user under Yama, where the server cannot see the program's calls.
#[test]
fn a_hidden_programs_unbuffered_read_gets_its_full_count_or_an_error_after_a_look() {
    let read = |count| {
        beside_a_writer(&python(&format!(
            r#"os.stat("a"); print(); file = os.open("a", 0)
try: print(len(os.read(file, {count})))
except OSError as error: print(error.strerror)"#
        )))
    };
    assert_eq!(read(5000), "5000");
    let yama = std::fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope");
    let may_be_hidden = yama.is_ok_and(|scope| scope.trim() != "0");
    let answer = read(4096);
    assert!(answer == "4096" || may_be_hidden && answer == EIO, "{answer}");
}

#[test]
fn a_follower_fails_if_its_folder_is_moved_aside_for_another_before_the_commit() {
    let rules = r#"files = [{ path = "s/**", writer = "w", readers = ["r"], stream = true, separate = true }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let again = |top: &str| format!("mkdir -p s/{top}/in; echo final > s/{top}/in/f");
    for (top, then) in [("a", again("a")), ("b", "true".into())] {
        let write = format!(
            "mkdir -p s/{top}/in; echo draft > s/{top}/in/f; echo; read -r; mv s/{top} s/{top}.old; {then}"
        );
        let writer = started(&cluster, 0, "w", &write);
        let reader = started(&cluster, 1, "r", &format!("dd bs=6 status=none if=s/{top}/in/f"));
        finish(writer);
        assert_eq!(reader.wait().status.success(), top == "b", "{then}");
    }
}

#[test]
fn a_reader_that_stands_in_a_folder_which_is_moved_aside_gets_no_draft() {
    let rules = r#"files = [
        { path = "plain/**", writer = "w", readers = ["r"], separate = true },
        { path = "streamed/**", writer = "w", readers = ["r"], stream = true, separate = true },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    for (top, is_late) in ["plain", "streamed"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let top = format!("{top}/{is_late}");
        let fill = |text| format!("mkdir -p {top}/a/in; echo {text} > {top}/a/in/f");
        let write =
            format!("{}; echo; read -r; mv {top}/a {top}/old; {}", fill("draft"), fill("final"));
        let writer = started(&cluster, 0, "w", &write);
        let pause = if is_late { "read -r" } else { "true" };
        let mut reader = started(&cluster, 1, "r", &format!("cd {top}/a; echo; {pause}; cat in/f"));
        reader.assert_blocked();
        finish(writer);
        if is_late {
            reader.send_line("");
        }
        let read = reader.wait();
        assert!(!read.status.success() || read.stdout == "\nfinal\n", "{top}: {}", read.stdout);
        let by_name = cluster.task(1, "r", &format!("cd {top}; cat a/in/f old/in/f"));
        assert_eq!(by_name.succeeds(), "final\ndraft\n");
    }
}

#[test]
fn nor_does_one_that_has_seen_the_folders_new_name() {
    let cluster =
        Cluster::start(WEIR, r#"files = [{ path = "**/f", writer = "w", readers = ["r"] }]"#);
    let by_handle = python(r#"print(os.read(os.open("in/f", os.O_RDONLY, dir_fd=3), 9))"#);
    let ways = [("cd a", "cat in/f"), ("cd a/in", "cat f"), ("exec 3< a", &by_handle)];
    for (top, (enter, read)) in ways.into_iter().enumerate() {
        let fill = |text| format!("mkdir -p {top}/a/in; echo {text} > {top}/a/in/f");
        let write =
            format!("{}; echo; read -r; mv {top}/a {top}/old; {}", fill("draft"), fill("final"));
        let writer = started(&cluster, 0, "w", &write);
        let look = format!("(cd /; ls -d $WEIR_MOUNT/{top}/old/in)");
        let line = format!("cd {top}; {enter}; echo; read -r; {look}; {read}");
        let mut reader = started(&cluster, 1, "r", &line);
        finish(writer);
        reader.send_line("");
        let read = reader.wait();
        let is_right = read.stdout.contains("final") || read.stderr.contains("Input/output error");
        assert!(is_right, "{enter}: {}{}", read.stdout, read.stderr);
    }
}

#[test]
fn one_that_has_left_the_folder_gets_it_by_its_new_name() {
    let cluster =
        Cluster::start(WEIR, r#"files = [{ path = "*/f", writer = "w", readers = ["r"] }]"#);
    let write = "mkdir new; echo 1 > new/f; echo; read -r; mv new a; mkdir new; echo 2 > new/f";
    let writer = started(&cluster, 0, "w", write);
    let mut reader = started(&cluster, 1, "r", "cd new; cd ..; echo; read -r; cd new; cat ../a/f");
    finish(writer);
    reader.send_line("");
    assert_eq!(reader.succeeds(), "\n1\n");
}

#[test]
fn a_reader_that_stands_in_a_folder_keeps_what_was_committed_there() {
    let cluster = Cluster::start(
        WEIR,
        r#"files = [{ path = "x/**", writer = "w", readers = ["r"], separate = true }]"#,
    );
    cluster.task(0, "w", "mkdir -p x/new; echo one > x/new/f").succeeds();
    cluster.task(0, "w", "mv x/new x/a").succeeds();
    let mut reader = started(&cluster, 1, "r", "cd x/a; echo; read -r; cat f");
    cluster.task(0, "w", "mv x/a x/1; mv x/1 x/2; mkdir x/a; echo two > x/a/f").succeeds();
    reader.send_line("");
    assert_eq!(reader.succeeds(), "\none\n");
}

#[test]
fn a_folders_rotation_after_the_commit_fails_no_follower_whose_node_was_paused() {
    let rules = r#"files = [{ path = "s/**", writer = "w", readers = ["r"], stream = true, separate = true }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let writer = started(&cluster, 0, "w", "mkdir -p s/a; echo one > s/a/f; echo; read -r");
    let code = r#"fd = os.open("s/a/f", os.O_RDONLY); os.read(fd, 1); print(); input(); os.read(fd, 9); os.close(fd)"#;
    let reader = started(&cluster, 2, "r", &python(code));
    cluster.pause(2);
    std::thread::scope(|scope| {
        // The writer's commit may need that node, as its second.
        scope.spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(3));
            cluster.resume(2);
        });
        finish(writer);
        cluster.task(0, "w", "mv s/a s/old; mkdir s/a; echo two > s/a/f").succeeds();
    });
    finish(reader);
}

#[test]
fn a_link_that_leads_out_of_the_mount_counts_for_after_once_its_target_exists() {
    let rules = r#"
        files = [{ path = "*/done", writer = "w" }, { path = "*/sum", commit = { after = ["{1}/done"] } }]
        directories = [{ path = "*/scan", writer = "w", readers = ["r"], commit = { after = ["{1}/done"] } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    let list = |night: &str| {
        let link = format!("echo 1 > scan/a; echo > sum; ln -s $SCRATCH/{night} done");
        cluster.task(0, "w", &format!("mkdir -p {night}/scan; cd {night}; {link}")).succeeds();
        let mut reader = started(&cluster, 1, "r", &format!("echo; ls {night}/scan"));
        // A waiter leaves the firing to the shard for half a second.
        std::thread::sleep(std::time::Duration::from_secs(1));
        reader.assert_blocked();
        assert_eq!(cluster.state(2, &format!("{night}/sum")).as_deref(), Some("growing"));
        reader
    };
    let reader = list("good");
    cluster.task(0, "w", "echo 2 > good/scan/b; touch $SCRATCH/good").succeeds();
    assert_eq!(reader.succeeds(), "\na\nb\n");
    cluster.weir(&["wait", "good/sum"]).succeeds();

    let reader = list("bad");
    cluster.weir(&["finish", "w"]).succeeds();
    reader.fails();
    cluster.weir(&["wait", "bad/sum"]).fails();
}
