//! Tasks of one node keep a file open in several ways, and take turns at random calls under a lock.
//! Each must see what one array of bytes would hold.
//!
//! `PROPTEST_CASES=500 PROPTEST_RNG_SEED=7` makes a longer search.

use std::cell::Cell;

use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, RngSeed, TestRunner};

use super::*;

const CALLS: &str = "
import zlib
FLAGS = {'both': O_RDWR, 'other': O_RDWR, 'read': O_RDONLY, 'write': O_WRONLY, 'append': O_WRONLY | O_APPEND,
    'tail': O_RDWR | O_APPEND}
fds, views = {}, {}
def fd(way):
    if way not in fds: fds[way] = os.open(NAME, FLAGS[way])
    return fds[way]
def view(way, size):
    if way not in views or len(views[way]) != size:
        views[way] = mmap.mmap(fd(way), size, prot=1 if way == 'read' else 3)
    return views[way]
def close(way):
    if way in views: views.pop(way).close()
    if way in fds: os.close(fds.pop(way))
def run(way, at, count, byte):
    os.lseek(fd(way), at, os.SEEK_SET)
    for _ in range(count): os.write(fd(way), byte)
def sum_of(data): return len(data), zlib.adler32(data)";

/// A call's name, and a way to have the file open that suits it.
type Call = (&'static str, &'static str, usize, usize, u8);

fn call() -> impl Strategy<Value = Call> {
    let on = |names: &'static str, ways: &'static str| {
        let words = |list: &'static str| select(Vec::from_iter(list.split(' ')));
        (words(names), words(ways))
    };
    let bytes = || prop_oneof![1..20usize, select(&[4096, 4097, 8192][..]), 1..40_000usize];
    let what = prop_oneof![
        4 => on("pwrite pwrite run truncate fallocate", "both other write"),
        3 => on("poke", "both other"),
        2 => on("append", "append tail"),
        1 => on("replace cut", "write"),
        6 => on("pread sendfile peek fstat", "both other tail read"),
        1 => on("get", "read"),
        2 => on("close", "both other read write append tail"),
    ];
    (what, bytes(), bytes(), b'a'..=b'z')
        .prop_map(|((name, way), at, count, byte)| (name, way, at, count, byte))
}

fn sum_of(file: &[u8]) -> String {
    let step = |(a, b): (u32, u32), &byte| {
        let a = (a + u32::from(byte)) % 65521;
        (a, (b + a) % 65521)
    };
    let (a, b) = file.iter().fold((1, 0), step);
    format!("({}, {})", file.len(), b << 16 | a)
}

/// Makes the call on `file`. Returns it as Python, and its answer.
fn apply(file: &mut Vec<u8>, (name, way, at, count, byte): Call) -> (String, String) {
    let (size, letter) = (file.len(), format!("b'{}'", byte as char));
    let (fd, data) = (format!("fd('{way}')"), format!("{letter} * {count}"));
    let mut fill = |at: usize, count: usize| {
        file.resize(size.max(at + count), 0);
        file[at..at + count].fill(byte);
    };
    let change = match name {
        "pwrite" => {
            fill(at, count);
            format!("os.pwrite({fd}, {data}, {at})")
        }
        "run" => {
            fill(at, 200);
            format!("run('{way}', {at}, 200, {letter})")
        }
        "append" => {
            fill(size, count);
            format!("os.write({fd}, {data})")
        }
        "poke" if size > 0 => {
            fill(at % size, 1);
            format!("m = view('{way}', {size}); m[{}] = {byte}; m.flush(); m = None", at % size)
        }
        "truncate" => {
            file.resize(at, 0);
            format!("os.ftruncate({fd}, {at})")
        }
        "cut" => {
            file.resize(at, 0);
            format!("os.truncate(NAME, {at})")
        }
        "fallocate" => {
            file.resize(size.max(at), 0);
            format!("os.posix_fallocate({fd}, 0, {at})")
        }
        "replace" => {
            *file = vec![byte; count];
            format!("put(NAME, {data})")
        }
        "pread" => return (format!("sum_of(os.pread({fd}, 1 << 20, 0))"), sum_of(file)),
        "get" => return ("sum_of(get(NAME))".into(), sum_of(file)),
        "fstat" => return (format!("os.fstat({fd}).st_size"), size.to_string()),
        "sendfile" => return (format!("sum_of(send({fd}))"), sum_of(file)),
        "peek" if size > 0 => return (format!("sum_of(view('{way}', {size})[:])"), sum_of(file)),
        _ => format!("close('{way}')"),
    };
    (format!("{change}; pass"), "None".into())
}

#[test]
fn tasks_that_lock_see_one_file() {
    let cluster = start();
    let turn = (0..3usize, prop::collection::vec(call(), 1..5));
    let story = (select(&["", ".close", ".exit"][..]), prop::collection::vec(turn, 1..16));
    let mut config =
        Config { failure_persistence: None, max_shrink_time: 20_000, ..Config::default() };
    if std::env::var_os("PROPTEST_CASES").is_none() {
        (config.cases, config.rng_seed) = (20, RngSeed::Fixed(1));
    }
    let cases = Cell::new(0);
    let outcome = TestRunner::new(config).run(&story, |(rule, turns)| {
        let name = format!("{}{rule}", cases.replace(cases.get() + 1));
        make(&cluster, &format!("printf start > {name}; flock {name} true; : > {name}.lock"));
        let mut file = b"start".to_vec();
        let mut tasks = ["a", "a", "b"].map(|step| Python::start(&cluster, 0, step));
        for task in &mut tasks {
            task.run(&format!("{CALLS}\nNAME = '{name}'; lock = open(NAME + '.lock')"));
        }
        for (task, calls) in turns {
            let task = tasks[task].run("flock(lock, LOCK_EX)");
            for call in calls {
                let (code, right) = apply(&mut file, call);
                prop_assert_eq!(task.ask(&code), right, "{}", code);
            }
            task.run("flock(lock, LOCK_UN)");
        }
        for end in tasks.map(Python::exit) {
            prop_assert!(end.status.success(), "{}", end);
        }
        let left = look(&cluster, &format!("cat {name}"));
        prop_assert_eq!(sum_of(left.as_bytes()), sum_of(&file));
        Ok(())
    });
    if let Err(failure) = outcome {
        panic!("{failure}");
    }
}
