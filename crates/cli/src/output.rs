//! Standard output and standard error, without the panic of `println!` on a closed pipe.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

pub use proofledger_query::format_duration;
use serde::Serialize;

/// What a shell reports for a process that SIGPIPE ended.
pub const CLOSED_PIPE_EXIT_CODE: u8 = 141;

static IS_PIPE_CLOSED: AtomicBool = AtomicBool::new(false);

/// Writes a line to standard output and returns an `io::Result`.
macro_rules! print_line {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        writeln!($crate::output::Stdout, $($argument)*)
    }};
}

/// Writes a line to standard error. A failure is ignored, because it cannot be reported.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {
        $crate::output::write_diagnostic(&format!($($argument)*))
    };
}

/// Escapes control characters, because a message may quote a file.
pub fn escape_lines(text: &str) -> String {
    Vec::from_iter(text.lines().map(proofledger_client::escape_foreign_text)).join("\n")
}

pub fn write_diagnostic(text: &str) {
    let _ = writeln!(io::stderr(), "{}", escape_lines(text));
}

/// Standard output. It records a closed pipe, to distinguish that from a closed socket.
pub struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        io::stdout().write(bytes).inspect_err(record_closed_pipe)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush().inspect_err(record_closed_pipe)
    }
}

fn record_closed_pipe(error: &io::Error) {
    IS_PIPE_CLOSED.fetch_or(error.kind() == io::ErrorKind::BrokenPipe, Ordering::Relaxed);
}

pub fn is_pipe_closed() -> bool {
    IS_PIPE_CLOSED.load(Ordering::Relaxed)
}

pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    Ok(print_line!("{}", serde_json::to_string_pretty(value)?)?)
}

/// Returns `count` with `singular` if it is 1, and otherwise with `plural`.
pub fn format_count<T: Display + PartialEq + From<u8>>(
    count: T,
    singular: &str,
    plural: &str,
) -> String {
    format!("{count} {}", if count == T::from(1) { singular } else { plural })
}

/// Returns `path` for a CSV field. A spreadsheet would evaluate a name such as `=1+1`, and `500` could be
/// the end of the size before it, so those get the prefix `./`.
pub fn format_path_field(path: &Path) -> String {
    let text = path.to_string_lossy();
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']);
    let is_number =
        text.trim().split('.').all(|part| part.bytes().all(|byte| byte.is_ascii_digit()));
    let is_group = is_number && text.trim().split('.').next().is_some_and(|part| part.len() == 3);
    format!("{}{text}", if is_formula || is_group { "./" } else { "" })
}

/// Prints one aligned line per `(label, value)`.
pub fn print_fields(fields: &[(&str, String)]) -> anyhow::Result<()> {
    let width = fields.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
    Ok(fields.iter().try_for_each(|(label, value)| print_line!("{label:width$}  {value}"))?)
}
