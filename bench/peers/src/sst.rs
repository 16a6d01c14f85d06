//! The telescope's stream drills, rewritten for ADIOS2's SST engine through its C API.
//!
//! A pair keeps one stream open for all its files, from before the timing starts. Each call is one
//! put, and each MiB is one step, which the reader takes with one get.
//! The library is loaded at run time, so nothing links against it.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use libloading::Library;
use weir_telescope::drills::streams::{self, Inlet, Outlet};

const STEP_BYTES: usize = 1 << 20;
const VARIABLE: &CStr = c"bytes";

// From adios2_c_types.h.
const TYPE_UINT8: c_int = 9;
const MODE_WRITE: c_int = 1;
const MODE_READ: c_int = 2;
const MODE_SYNC: c_int = 5;
const STEP_APPEND: c_int = 0;
const STEP_READ: c_int = 2;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The path of libadios2_c.so
    #[arg(long)]
    library: PathBuf,
    /// The engine's parameters
    #[arg(long, default_value = "DataTransport=WAN,QueueLimit=16,NetworkInterface=lo")]
    parameters: CString,
    #[command(flatten)]
    drill: streams::Args,
}

type Handle = *mut c_void;
type Text = *const c_char;
type Dims = *const usize;

macro_rules! api {
    ($($name:ident($($argument:ty),*) -> $result:ty;)*) => {
        struct Api {
            $($name: unsafe extern "C" fn($($argument),*) -> $result,)*
            _library: Library,
        }

        impl Api {
            fn load(path: &std::path::Path) -> Result<Self> {
                // SAFETY: the library is ADIOS2's, whose headers declare these signatures, and it
                // stays loaded for as long as the pointers live.
                unsafe {
                    let library = Library::new(path)?;
                    $(let $name = *library.get(concat!("adios2_", stringify!($name)).as_bytes())?;)*
                    Ok(Self { $($name,)* _library: library })
                }
            }
        }
    };
}

api! {
    init_serial() -> Handle;
    declare_io(Handle, Text) -> Handle;
    set_engine(Handle, Text) -> c_int;
    set_parameters(Handle, Text) -> c_int;
    define_variable(Handle, Text, c_int, usize, Dims, Dims, Dims, c_int) -> Handle;
    inquire_variable(Handle, Text) -> Handle;
    set_selection(Handle, usize, Dims, Dims) -> c_int;
    open(Handle, Text, c_int) -> Handle;
    begin_step(Handle, c_int, f32, *mut c_int) -> c_int;
    put(Handle, Handle, *const u8, c_int) -> c_int;
    get(Handle, Handle, *mut u8, c_int) -> c_int;
    end_step(Handle) -> c_int;
    close(Handle) -> c_int;
}

fn check(code: c_int) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(io::Error::other(format!("ADIOS2 error {code}"))) }
}

/// An open engine. ADIOS2 checks each handle that it is given, and answers a null with an error.
struct Stream {
    /// Never unloaded, because the library's threads outlive the engine.
    api: &'static Api,
    io: Handle,
    engine: Handle,
}

impl Stream {
    /// Returns once the other end has opened it too.
    fn open(args: &Args, mode: c_int) -> Result<Rc<Self>> {
        let api = Box::leak(Box::new(Api::load(&args.library).context("cannot load ADIOS2")?));
        let task = &args.drill.task;
        std::fs::create_dir_all(&task.root)?;
        let name = CString::new(task.root.join(task.task.to_string()).into_os_string().into_vec())?;
        // SAFETY: the handles come from the library, and the strings outlive the calls.
        unsafe {
            let io = (api.declare_io)((api.init_serial)(), c"drill".as_ptr());
            check((api.set_engine)(io, c"SST".as_ptr()))?;
            check((api.set_parameters)(io, args.parameters.as_ptr()))?;
            if mode == MODE_WRITE {
                let (name, size) = (VARIABLE.as_ptr(), &STEP_BYTES);
                (api.define_variable)(io, name, TYPE_UINT8, 1, size, &0, size, 0);
            }
            let engine = (api.open)(io, name.as_ptr(), mode);
            ensure!(!engine.is_null(), "cannot open the stream {name:?}");
            Ok(Rc::new(Self { api, io, engine }))
        }
    }

    fn begin_step(&self, mode: c_int) -> io::Result<()> {
        let mut status = 0;
        // SAFETY: the engine is open, and `status` is writable.
        check(unsafe { (self.api.begin_step)(self.engine, mode, -1.0, &mut status) })?;
        check(status)
    }

    fn end_step(&self) -> io::Result<()> {
        // SAFETY: the engine is open.
        check(unsafe { (self.api.end_step)(self.engine) })
    }

    fn select(&self, offset: usize, count: usize) -> io::Result<Handle> {
        // SAFETY: the variable has one dimension, so one number is read from each pointer.
        unsafe {
            let variable = (self.api.inquire_variable)(self.io, VARIABLE.as_ptr());
            check((self.api.set_selection)(variable, 1, &offset, &count)).map(|()| variable)
        }
    }

    fn put(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        let variable = self.select(offset, bytes.len())?;
        // SAFETY: the selection is as long as `bytes`, and a synchronous put keeps no pointer.
        check(unsafe { (self.api.put)(self.engine, variable, bytes.as_ptr(), MODE_SYNC) })
    }

    fn get_step(&self, bytes: &mut [u8]) -> io::Result<()> {
        self.begin_step(STEP_READ)?;
        let variable = self.select(0, bytes.len())?;
        // SAFETY: the selection is as long as `bytes`, and a synchronous get keeps no pointer.
        check(unsafe { (self.api.get)(self.engine, variable, bytes.as_mut_ptr(), MODE_SYNC) })?;
        self.end_step()
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        // SAFETY: the engine is open, and is not used again.
        unsafe { (self.api.close)(self.engine) };
    }
}

pub fn write(args: &Args) -> Result<()> {
    streams::write_to(&args.drill, &mut Writer(Stream::open(args, MODE_WRITE)?))
}

pub fn read(args: &Args) -> Result<()> {
    streams::read_from(&args.drill, 1, &mut Reader { args, stream: None })
}

struct Writer(Rc<Stream>);

struct Outgoing {
    stream: Rc<Stream>,
    step_offset: usize,
}

impl Outlet for Writer {
    type Open = Outgoing;

    fn open(&mut self, _file: u32) -> Result<Outgoing> {
        Ok(Outgoing { stream: self.0.clone(), step_offset: 0 })
    }

    fn close(&mut self, mut open: Outgoing) -> Result<()> {
        Ok(open.flush()?)
    }
}

impl Write for Outgoing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.step_offset == 0 {
            self.stream.begin_step(STEP_APPEND)?;
        }
        let count = bytes.len().min(STEP_BYTES - self.step_offset);
        self.stream.put(self.step_offset, &bytes[..count])?;
        self.step_offset += count;
        if self.step_offset == STEP_BYTES {
            self.flush()?;
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.step_offset) > 0 { self.stream.end_step() } else { Ok(()) }
    }
}

/// Opens its stream at the first file, because its writer is started only once it has started.
struct Reader<'a> {
    args: &'a Args,
    stream: Option<Rc<Stream>>,
}

struct Incoming {
    stream: Rc<Stream>,
    /// The current step, if it is larger than the reader's calls.
    step: Vec<u8>,
    step_offset: usize,
    left_bytes: usize,
}

impl Inlet for Reader<'_> {
    type Open = Incoming;

    fn open(&mut self, _file: u32, size_bytes: u64) -> Result<Incoming> {
        let stream = self.stream.take().map_or_else(|| Stream::open(self.args, MODE_READ), Ok)?;
        self.stream = Some(stream.clone());
        Ok(Incoming {
            stream,
            step: Vec::new(),
            step_offset: 0,
            left_bytes: size_bytes.try_into()?,
        })
    }
}

impl Read for Incoming {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.step_offset == self.step.len() && self.left_bytes > 0 {
            let count = self.left_bytes.min(STEP_BYTES);
            self.left_bytes -= count;
            if let Some(whole) = buffer.get_mut(..count) {
                return self.stream.get_step(whole).map(|()| count);
            }
            self.step.resize(count, 0);
            self.stream.get_step(&mut self.step)?;
            self.step_offset = 0;
        }
        let count = (&self.step[self.step_offset..]).read(buffer)?;
        self.step_offset += count;
        Ok(count)
    }
}
