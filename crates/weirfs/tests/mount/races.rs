//! Calls on a name that other programs keep replacing.

use crate::busy::on_two_mounts;
use crate::*;

/// Runs `use_name(path)` from both nodes, while both replace the name as fast as they can. Each
/// version of the file is one 16-byte line, repeated.
fn while_replaced(use_name: &str) {
    let code = format!(
        r#"
        def is_whole(text): return text and text == text[:16] * 300
        def replace(top, me):
            for n in range(300):
                with open(f"{{top}}/d/.{{me}}", "w") as file: file.write(f"{{me}} {{n:13}}\n" * 300)
                while error := errno_of(lambda: os.rename(f"{{top}}/d/.{{me}}", top + "/d/f")):
                    assert error == "EBUSY", error
        def use_name(path):{use_name}
        def use(top):
            while not os.path.exists(top + "/stop"): use_name(top + "/d/f")
        os.mkdir(A + "/d")
        with open(A + "/d/f", "w") as file: file.write("0123456789abcde\n" * 300)
        assert task(lambda: not is_whole(open(B + "/d/f").read()))() == 0
        users = [task(lambda: use(top)) for top in [A, B] * 2]
        replacers = [task(lambda: replace(top, me)) for me, top in enumerate([A, B])]
        ends = [end() for end in replacers]
        open(A + "/stop", "w").close()
        assert ends + [end() for end in users] == [0] * 6"#
    );
    on_two_mounts(&start(), &code);
}

#[test]
fn a_name_that_is_being_replaced_can_always_be_read() {
    while_replaced(
        r#"
            assert (found := os.stat(path)).st_size == 4800, (path, found)
            assert os.getxattr(path, "user.weir.state") == b"committed"
            for mode in "rb", "r+b":
                with open(path, mode) as file: assert is_whole(file.read())"#,
    );
}

#[test]
fn handles_keep_their_own_version_of_a_name_that_is_being_replaced() {
    while_replaced(
        r#"
            fds = [os.open(path, flags) for flags in [os.O_RDWR, os.O_RDONLY] * 2]
            texts = [os.pread(fd, 9999, 0) for fd in fds]
            os.close(os.open(path, os.O_RDWR))
            assert all(map(is_whole, texts)) and texts == [os.pread(fd, 9999, 0) for fd in fds]
            assert len({(os.fstat(fd).st_ino, text) for fd, text in zip(fds, texts)}) == len({os.fstat(fd).st_ino for fd in fds})
            for fd in fds: os.close(fd)"#,
    );
}

#[test]
fn a_name_that_is_being_replaced_can_always_be_opened_for_writing() {
    while_replaced(
        r#"
            time.sleep(0.005)
            for flags in os.O_WRONLY, os.O_WRONLY | os.O_CREAT | os.O_TRUNC:
                error = errno_of(lambda: os.close(os.open(path, flags)))
                assert error in [None, "EBUSY"], (flags, error)"#,
    );
}

#[test]
fn a_name_that_comes_and_goes_is_either_there_or_not() {
    let code = r#"
        def move(top):
            for n in range(400):
                with open(top + "/d/new", "w") as file: file.write("whole")
                for old, new in ("new", "f"), ("f", "g"), ("g", "f"): os.rename(f"{top}/d/{old}", f"{top}/d/{new}")
                if n % 2: os.unlink(top + "/d/f")
        def use(top):
            while not os.path.exists(top + "/stop"):
                for name, mode in ("f", "r"), ("g", "r"), ("f", "r+"):
                    try: file = open(f"{top}/d/{name}", mode)
                    except FileNotFoundError: continue
                    with file: assert file.read() == "whole"
        os.mkdir(A + "/d")
        users = [task(lambda: use(top)) for top in [A, B] * 2]
        moved = task(lambda: move(A))()
        open(A + "/stop", "w").close()
        assert [moved] + [end() for end in users] == [0] * 5"#;
    on_two_mounts(&start(), code);
}

#[test]
fn a_name_that_keeps_being_removed_can_always_be_created() {
    let code = r#"
        def remove(top):
            while not os.path.exists(top + "/stop"):
                assert errno_of(lambda: os.unlink(top + "/d/f")) in [None, "ENOENT"]
        def create(top):
            for flags in [os.O_WRONLY, os.O_WRONLY | os.O_TRUNC, os.O_RDWR] * 150:
                error = errno_of(lambda: os.close(os.open(top + "/d/f", flags | os.O_CREAT)))
                assert error in [None, "EBUSY"], (flags, error)
        os.mkdir(A + "/d")
        removers = [task(lambda: remove(top)) for top in [A, B]]
        ends = [end() for end in [task(lambda: create(top)) for top in [A, B, A]]]
        open(A + "/stop", "w").close()
        assert ends + [end() for end in removers] == [0] * 5"#;
    on_two_mounts(&start(), code);
}

#[test]
fn a_listed_reader_gets_a_file_whose_name_comes_and_goes() {
    let cluster = start();
    let reads = r#"
        while not os.path.exists("stop"):
            fd = os.open("a.whole", os.O_RDONLY); r, w = os.pipe()
            assert os.sendfile(w, fd, 0, 99) == 5 and os.read(r, 99) == b"whole"
            for each in fd, r, w: os.close(each)"#;
    let readers = [0, 1, 1].map(|node| cluster.task(node, "r", &python(reads)));
    let writes = r#"
        for n in range(400):
            with open("new", "w") as file: file.write("whole")
            os.rename("new", "a.whole")
            if n < 399: os.rename("a.whole", "old") if n % 2 else os.unlink("a.whole")
        open("stop", "w").close()"#;
    cluster.task(0, "w", &python(writes)).succeeds();
    readers.into_iter().for_each(|reader| drop(reader.succeeds()));
}
