//! What a server keeps outside its arena.

use super::*;

fn assert_within_cap(cluster: &Cluster, memory_mib: u64) {
    for node in 0..cluster.node_count() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(node)));
        let status = status.unwrap();
        let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        let peak_mib = peak.parse::<u64>().unwrap() / 1024;
        assert!(peak_mib <= memory_mib + 96, "node {node} peaked at {peak_mib} MiB");
    }
}

#[test]
fn thousands_of_calls_wait_within_the_cap() {
    let rules = r#"files = [{ path = "in*", writer = "write", readers = ["read"] }]"#;
    let cluster = small(rules, "1GiB").start();
    let wait = "
threading.stack_size(1 << 18)
for n in range(3000): threading.Thread(target=open, args=[f'in{n}']).start()";
    let _reader = python(&cluster, 0, "read", wait);
    cluster.wait_status("all to wait", |it| it.nodes[0].more["waiting_readers"] == 3000);
    assert_within_cap(&cluster, 32);
}

#[test]
fn more_than_fit_are_refused() {
    let rules = r#"files = [{ path = "in*", writer = "write", readers = ["read"] }]"#;
    let cluster = small(rules, "1GiB").start();
    let wait = "
threading.stack_size(1 << 18)
def wait(name):
    try: open(name)
    except OSError as error: print(error.strerror, flush=True)
for n in range(4500): threading.Thread(target=wait, args=[f'in{n}']).start()";
    python(&cluster, 0, "read", wait).wait_for_output("Cannot allocate memory");
    assert_within_cap(&cluster, 32);
}

#[test]
fn open_files_are_refused_before_they_outgrow_the_cap() {
    let rules = r#"files = [{ path = "*", writer = "w", readers = ["r"], commit = "close", stream = true }]"#;
    let cluster = small(rules, "1GiB").memory("128MiB").start();
    let open = "
files = []
try:
    for n in range(1000): files.append(os.open(f'{os.getpid()}-{n}', os.O_WRONLY | os.O_CREAT))
except OSError as error: assert error.errno == 28
for file in files: os.write(file, bytes(16384))
print(len(files), flush=True), input()";
    let mut tasks = Vec::from_iter((0..22).map(|_| python(&cluster, 0, "w", open)));
    let counts = tasks.iter_mut().map(|it| it.wait_for_output("\n").trim().parse::<u64>().unwrap());
    assert!(counts.sum::<u64>() >= 12_000);
    assert_within_cap(&cluster, 128);
}

#[test]
fn a_column_of_small_writes_stays_within_the_cap() {
    let cluster = small("", "1GiB").start();
    let write = "
file = os.open('table', os.O_WRONLY | os.O_CREAT)
for row in range(800_000): os.pwrite(file, b'12345678', row * 16)";
    python(&cluster, 0, "write", write).wait_within(Duration::from_secs(300)).succeeds();
    assert_within_cap(&cluster, 32);
    cluster.kill(0);
    let check = "assert open('table', 'rb').read() == ((b'12345678' + bytes(8)) * 800_000)[:-8]";
    python(&cluster, 1, "read", check).succeeds();
}
