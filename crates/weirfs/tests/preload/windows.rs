//! `--map-memory`: listed readers map committed files straight from their node's memory.

use std::fs;

use weir_testkit::wait_until;

use crate::*;

const HELPERS: &str = r#"
import errno, mmap, os, random, time
SIZE = 6_000_001
def sky(name): return random.Random(name).randbytes(SIZE)
def put(name):
    with open(name, 'wb', buffering=0) as file:
        assert file.write(sky(name)) == SIZE
def mapped(name, access=mmap.ACCESS_READ, offset=0):
    with open(name, 'rb') as file:
        return mmap.mmap(file.fileno(), 0, access=access, offset=offset)
def direct_bytes():
    spans = [line.split()[0].split('-') for line in open('/proc/self/maps') if 'weir-arena' in line]
    return sum(int(end, 16) - int(start, 16) for start, end in spans)
def meet():
    open(os.environ['SCRATCH'] + '/ready', 'w').close()
    while not os.path.exists(os.environ['SCRATCH'] + '/go'): time.sleep(0.05)
"#;

fn run(cluster: &Cluster, step: &str, program: &str) -> Running {
    let mut command = cluster.task_command(0, step);
    command.args(["python3", "-c", &[HELPERS, program].concat()]).current_dir(cluster.mount(0));
    cluster.spawn(command)
}

/// Its windows take 8 MiB in all.
fn with_input() -> Cluster {
    let cluster = builder().memory("64MiB").spill("1GiB").arg("--map-memory").start();
    run(&cluster, "w", "put('a.whole')").succeeds();
    cluster
}

fn await_meeting(cluster: &Cluster) {
    wait_until("the mapping", || cluster.scratch().join("ready").exists());
}

#[test]
fn mappings_are_right_at_any_offset_and_beyond_the_share_of_memory() {
    let program = "
whole, private = mapped('a.whole'), mapped('a.whole', mmap.ACCESS_COPY, 4096)
beyond, wanted = mapped('a.whole'), sky('a.whole')
assert direct_bytes() == 8 << 20, direct_bytes()
assert private[:] == wanted[4096:]
private[:] = bytes(len(private))
assert whole[:] == beyond[:] == open('a.whole', 'rb').read() == wanted";
    let cluster = with_input();
    // The second finds that the first has given its share back.
    (0..2).for_each(|_| drop(run(&cluster, "r", program).succeeds()));
}

#[test]
fn other_readers_and_until_read_files_stay_on_the_mount() {
    let cluster = with_input();
    run(&cluster, "w", "put('a.once')").succeeds();
    for (step, name) in [("other", "a.whole"), ("r", "a.once")] {
        let check =
            format!("it = mapped('{name}'); assert (direct_bytes(), it[:]) == (0, sky('{name}'))");
        run(&cluster, step, &check).succeeds();
    }
}

#[test]
fn a_forked_mapping_keeps_its_bytes_while_its_file_goes_and_all_memory_is_used_again() {
    let cluster = with_input();
    let program = "
it = mapped('a.whole')
assert direct_bytes() > 0
if os.fork() == 0:
    meet()
    os._exit(it[:] != sky('a.whole'))
it.close()
assert os.wait()[1] == 0";
    let reader = run(&cluster, "r", program);
    await_meeting(&cluster);
    run(&cluster, "w", "os.remove('a.whole')\nfor n in range(24): put(f'{n}.whole')").succeeds();
    fs::write(cluster.scratch().join("go"), "").unwrap();
    reader.succeeds();
}

#[test]
fn a_task_never_both_changes_a_file_and_has_a_window_on_it() {
    let cluster = with_input();
    for change in ["open('a.whole', 'r+b')", "open('a.whole', 'wb')", "os.truncate('a.whole', 1)"] {
        let program = format!("it = mapped('a.whole'); {change}");
        assert!(run(&cluster, "r", &program).fails().contains("Text file busy"));
    }
    let program = "
it = mapped('a.whole')
assert direct_bytes() > 0 and it[:] == sky('a.whole')
it.close()
with open('a.whole', 'r+b'):
    it = mapped('a.whole')
    assert direct_bytes() == 0";
    run(&cluster, "r", program).succeeds();
}

#[test]
fn a_mapping_never_grows_into_the_memory_beside_its_piece() {
    let program = "
import ctypes
libc, word = ctypes.CDLL(None, use_errno=True), ctypes.c_long
libc.mmap.restype = libc.mremap.restype = word
def call(name, *arguments): return getattr(libc, name)(*map(word, arguments))
MAY_MOVE, PAGE, wanted = 1, mmap.PAGESIZE, sky('a.whole')
fd = os.open('a.whole', os.O_RDONLY)
def first_page_of(size):
    at = call('mmap', 0, size, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0)
    assert call('mremap', at, size, PAGE, 0) == at
    return at
direct = first_page_of(SIZE)
assert direct_bytes() == PAGE
# With no old size, it asks for a second mapping of the same place.
for size in [PAGE, 0]:
    assert (call('mremap', direct, size, SIZE, MAY_MOVE), ctypes.get_errno()) == (-1, errno.EFAULT)
assert ctypes.string_at(direct, PAGE) == wanted[:PAGE]
ordinary = call('mremap', first_page_of(PAGE), PAGE, SIZE, MAY_MOVE)
assert ctypes.string_at(ordinary, SIZE) == wanted
mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE).resize(SIZE)";
    run(&with_input(), "r", program).succeeds();
}

#[test]
fn a_mapping_does_not_keep_a_dead_servers_memory() {
    let cluster = with_input();
    let reader = run(&cluster, "r", "it = mapped('a.whole'); meet(); it[SIZE // 2]");
    await_meeting(&cluster);
    let open = fs::read_dir(format!("/proc/{}/fd", cluster.pid(0))).unwrap();
    let is_arena = |it: &std::path::PathBuf| {
        it.read_link().is_ok_and(|it| it.to_string_lossy().contains("weir-arena"))
    };
    let arena = fs::File::open(open.map(|it| it.unwrap().path()).find(is_arena).unwrap()).unwrap();
    cluster.kill(0);
    wait_until("its memory to be freed", || arena.metadata().unwrap().len() == 0);
    fs::write(cluster.scratch().join("go"), "").unwrap();
    reader.fails();
}
