//! Callers without the secret cost a server a bounded amount, on every port.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use crate::*;

/// With the address of the first node's metrics.
fn with_metrics() -> (Cluster, String) {
    let (second, third) = (fastrand::u8(1..), fastrand::u8(..));
    let address = format!("127.{second}.{third}.1:9744");
    (Cluster::builder(WEIR, "").arg(&format!("--metrics={address}")).start(), address)
}

fn scrape(address: &str) -> String {
    let (mut stream, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

#[test]
fn idle_callers_for_metrics_take_no_threads_and_few_descriptors() {
    let (cluster, address) = with_metrics();
    let count = |what| fs::read_dir(format!("/proc/{}/{what}", cluster.pid(0))).unwrap().count();
    let (threads, descriptors) = (count("task"), count("fd"));
    let _idle = Vec::from_iter((0..600).map(|_| TcpStream::connect(&address).unwrap()));
    assert_says(&scrape(&address), &["weir_"]);
    assert!(count("task") < threads + 50 && count("fd") < descriptors + 150);
    cluster.task(0, "s", "echo >a").succeeds();
}

#[test]
fn an_endless_request_for_metrics_is_cut_off() {
    let (_cluster, address) = with_metrics();
    let mut caller = TcpStream::connect(&address).unwrap();
    caller.write_all(b"GET /metrics?").unwrap();
    assert!((0..64).try_for_each(|_| caller.write_all(&vec![b'a'; 1 << 20])).is_err());
    assert_says(&scrape(&address), &["weir_"]);
}

const IDLERS: &str = r#"
import contextlib, resource, selectors, socket, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (3000, 3000))
host, port = sys.argv[1].split(":")
waiting = selectors.DefaultSelector()
hello = bytes([22, 3, 1, 2, 0]).ljust(517, bytes(1))[:int(sys.argv[2])]
def call():
    caller = socket.socket()
    caller.setblocking(False)
    caller.connect_ex((host, int(port)))
    with contextlib.suppress(OSError):
        caller.send(hello)
    waiting.register(caller, selectors.EVENT_READ)
for _ in range(2500):
    call()
for round in range(50000):
    for key, _ in waiting.select():
        waiting.unregister(key.fileobj)
        key.fileobj.close()
        call()
    if round == 0:
        print("calling again", flush=True)
"#;

#[test]
fn idle_callers_keep_no_command_out() {
    a_command_gets_past("0");
}

#[test]
fn callers_that_stall_in_their_hello_keep_no_command_out() {
    a_command_gets_past("200");
}

/// Callers that each send so many `bytes` of a longer TLS record.
fn a_command_gets_past(bytes: &str) {
    let cluster = Cluster::start(WEIR, "");
    let status = cluster.weir(&["status", "--json"]).succeeds();
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let mut idlers = cluster.command("python3");
    idlers.args(["-c", IDLERS, status["nodes"][0]["address"].as_str().unwrap(), bytes]);
    let mut idlers = cluster.spawn(idlers);
    idlers.wait_for_output("calling again");
    assert_eq!(cluster.status().nodes[0].state, "up");
}
