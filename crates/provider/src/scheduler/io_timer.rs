//! Measures the time that a task spends in system calls.

use std::io::{self, Read, Seek, SeekFrom};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

#[derive(Clone, Copy, Default)]
pub(super) struct IoTimes {
    /// When the call that is in progress began.
    pub call_started_at: Option<Instant>,
    /// The longest call that returned since the last `take_times`.
    pub longest_call: Option<Duration>,
    pub total: Duration,
}

/// Only time inside [`Self::time_call`] can make a task count as stalled.
#[derive(Default)]
pub struct IoTimer(Mutex<IoTimes>);

impl IoTimer {
    pub fn time_call<T>(&self, call: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        self.0.lock().call_started_at = Some(started_at);
        let output = call();
        let (duration, mut times) = (started_at.elapsed(), self.0.lock());
        times.call_started_at = None;
        times.longest_call = times.longest_call.max(Some(duration));
        times.total += duration;
        output
    }

    pub fn wrap_reader<R>(&self, reader: R) -> TimedReader<'_, R> {
        TimedReader { timer: self, reader, has_read_error: false }
    }

    pub(super) fn take_times(&self) -> IoTimes {
        let mut times = self.0.lock();
        IoTimes { longest_call: times.longest_call.take(), ..*times }
    }
}

pub struct TimedReader<'a, R> {
    timer: &'a IoTimer,
    reader: R,
    /// Tells which input caused the error of an operation that reads two.
    pub has_read_error: bool,
}

impl<R: Read> Read for TimedReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = self.timer.time_call(|| self.reader.read(buffer));
        self.has_read_error |= result.is_err();
        result
    }
}

impl<R: Seek> Seek for TimedReader<'_, R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.timer.time_call(|| self.reader.seek(position))
    }
}
