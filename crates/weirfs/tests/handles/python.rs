//! A task that runs Python as it is told, so that a test can order the calls of several.

use weir_testkit::{Cluster, Finished, Running};

const INTERPRETER: &str = r#"
import errno, mmap, os, sys
from fcntl import *
from os import O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY
os.chdir(os.environ["WEIR_MOUNT"])
def get(path):
    with open(path, "rb") as file: return file.read()
def put(path, data, mode="wb"):
    with open(path, mode) as file: file.write(data)
def send(fd):
    out = os.memfd_create("out")
    while os.sendfile(out, fd, os.fstat(out).st_size, 1 << 20): pass
    return os.pread(out, 1 << 20, 0)
for _number, _line in enumerate(sys.stdin):
    _source, _answer = eval(_line), None
    try:
        try: _code = compile(_source, "call", "eval")
        except SyntaxError: _code = compile(_source, "call", "exec")
        _answer = eval(_code)
    except OSError as _error: _answer = errno.errorcode[_error.errno]
    print(_answer.decode("latin-1") if isinstance(_answer, bytes) else _answer, f"[{_number}]")
"#;

pub struct Python {
    task: Running,
    sent: usize,
}

impl Python {
    pub fn start(cluster: &Cluster, node: usize, step: &str) -> Python {
        Python::with(cluster, node, step, &[])
    }

    /// With more options for `weir run`.
    pub fn with(cluster: &Cluster, node: usize, step: &str, options: &[&str]) -> Python {
        let mut command = cluster.weir_command(Some(node));
        command.args(["run", "--step", step, "--node", cluster.name(node)]).args(options);
        command.args(["--", "/usr/bin/python3", "-uc", INTERPRETER]);
        Python { task: cluster.spawn(command), sent: 0 }
    }

    pub fn send(&mut self, code: &str) {
        self.task.send_line(&format!("{code:?}"));
        self.sent += 1;
    }

    /// The value of what was last sent, or the name of its errno.
    #[track_caller]
    pub fn answer(&mut self) -> String {
        let end = format!(" [{}]\n", self.sent - 1);
        let printed = self.task.wait_for_output(&end);
        printed.trim_end_matches(&end).rsplit("]\n").next().unwrap_or_default().to_owned()
    }

    #[track_caller]
    pub fn ask(&mut self, code: &str) -> String {
        self.send(code);
        self.answer()
    }

    /// Runs statements that must raise no error.
    #[track_caller]
    pub fn run(&mut self, code: &str) -> &mut Python {
        assert_eq!(self.ask(&format!("{code}\npass")), "None", "{code}");
        self
    }

    #[track_caller]
    pub fn assert_blocked(&mut self) {
        self.task.assert_blocked();
        let (printed, end) = (self.task.stdout(), format!(" [{}]\n", self.sent - 1));
        assert!(!printed.ends_with(&end), "should have been blocked: {printed}");
    }

    /// Has it exit 0, with whatever it has open.
    #[track_caller]
    pub fn exit(mut self) -> Finished {
        self.send("os._exit(0)");
        self.task.wait()
    }

    #[track_caller]
    pub fn kill(mut self) {
        self.send("os.kill(os.getpid(), 9)");
        self.task.fails();
    }
}
