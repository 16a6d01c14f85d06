//! The synthetic telescope, which is installed beside `weir` and knows nothing of it.

fn main() -> std::process::ExitCode {
    weir_telescope::main()
}
